package gavel.protocol;

/** The ids under which the directory places each house's profiles, as it would a sale. */
public final class ProfilePlaces {
  /** No sale's id has a control character. */
  private static final String PREFIX = "\tprofiles of ";

  private ProfilePlaces() {}

  public static String of(String house) {
    return PREFIX + house;
  }

  public static boolean isOne(String id) {
    return id.startsWith(PREFIX);
  }
}
