package gavel.gateway.photographs;

import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** The names of the copies and their uses in a store, which may hold other objects too. */
public final class PhotographNames {
  private static final Pattern NAME =
      Pattern.compile("([0-9a-f]{2})/\\1[0-9a-f]{62}-[a-z]+\\.jpg|uses(/[0-9a-f]{64}){2}");
  private static final int FOLDERS = 256;

  private PhotographNames() {}

  static String of(String id, Size size) {
    return id.substring(0, 2) + "/" + id + "-" + size.file();
  }

  public static List<String> ofEverySize(String id) {
    return Arrays.stream(Size.values()).map(size -> of(id, size)).toList();
  }

  public static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  /** All that a store has, in order. */
  public static List<String> in(ObjectStore store) throws IOException {
    List<String> names = new ArrayList<>();
    for (int folder = 0; folder < FOLDERS; folder++) {
      store.list("%02x/".formatted(folder)).stream()
          .filter(PhotographNames::isOne)
          .forEach(names::add);
    }
    store.list(Uses.FOLDER).stream().filter(PhotographNames::isOne).forEach(names::add);
    return names;
  }
}
