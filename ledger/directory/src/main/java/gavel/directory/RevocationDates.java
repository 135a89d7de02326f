package gavel.directory;

import gavel.protocol.directory.Revocation;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A revocation that a gateway records by itself has no author, and further dates in its key. */
public final class RevocationDates {
  private static final Pattern RAISED = Pattern.compile("from (\\d{1,18}) to ");
  private static final Pattern ONLY = Pattern.compile("only (\\d{1,19}) ");

  private RevocationDates() {}

  /** How such a key begins. */
  public static String inKey(long onlyDated, long askedAt, long at) {
    String only = onlyDated == 0 ? "" : "only " + onlyDated + " ";
    return only + (askedAt == at ? "" + at : "from " + askedAt + " to " + at);
  }

  /** Its date before any gateway raised that to end a token from a fast clock. */
  public static long askedAt(Revocation recorded) {
    return read(RAISED, recorded, recorded.getAt());
  }

  /** The one date of tokens that it adds to a revocation, or else 0. */
  public static long onlyDated(Revocation recorded) {
    return read(ONLY, recorded, 0);
  }

  /** The date through which a revocation of everyone supersedes those of single bidders. */
  public static long biddersForgottenAt(Revocation everyone) {
    return everyone.hasKeepsBiddersAfter() ? everyone.getKeepsBiddersAfter() : everyone.getAt();
  }

  /** Whether a revocation of everyone has made it needless. */
  static boolean isSuperseded(Revocation recorded, Revocation everyone) {
    long onlyDated = onlyDated(recorded);
    boolean endsUndated = !recorded.getEveryone() && !recorded.getStaff() && onlyDated == 0;
    long voidBefore = endsUndated ? biddersForgottenAt(everyone) : everyone.getAt();
    return isSuperseded(recorded.getAt(), onlyDated, voidBefore);
  }

  /** Likewise, by its dates. */
  public static boolean isSuperseded(long at, long onlyDated, long voidBefore) {
    return at <= voidBefore && onlyDated < voidBefore;
  }

  private static long read(Pattern pattern, Revocation recorded, long otherwise) {
    Matcher date = pattern.matcher(recorded.getKey());
    return recorded.getBy().isEmpty() && date.lookingAt()
        ? Long.parseLong(date.group(1))
        : otherwise;
  }
}
