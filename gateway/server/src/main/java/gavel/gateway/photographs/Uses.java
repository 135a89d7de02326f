package gavel.gateway.photographs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import gavel.auction.state.Records;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * Which sales use a photograph, as small objects beside its copies. One with no record of its first
 * upload, as from before 0.8.0, may be used by any. See journal/bugs/photographs-outlived-sales.md.
 */
public final class Uses {
  static final String FOLDER = "uses/";
  private static final String FIRST = "0".repeat(64);

  public record Use(String house, String sale) {
    private ByteString bytes() {
      return ByteString.copyFromUtf8(house + "\0" + sale);
    }

    private static Use parse(ByteString bytes) {
      String[] parts = bytes.toString(UTF_8).split("\0", 2);
      return new Use(parts[0], parts[parts.length - 1]);
    }
  }

  private Uses() {}

  /** Call before a copy is stored. It records nothing of a photograph that the store knows. */
  static void addFirst(ObjectStore store, String id, Use use) throws IOException {
    if (!store.has(name(id, FIRST)) && !hasAnyCopy(store, id)) {
      store.create(name(id, FIRST), use.bytes());
    }
  }

  /** Unlike {@code has}, {@code get} finds what only the archive still keeps. */
  private static boolean hasAnyCopy(ObjectStore store, String id) throws IOException {
    for (Size size : Size.values()) {
      try {
        store.get(PhotographNames.of(id, size));
        return true;
      } catch (ObjectStore.DamagedException _) {
        // It may have another size.
      }
    }
    return false;
  }

  /** Returns whether that use is new. */
  static boolean add(ObjectStore store, String id, Use use) throws IOException {
    String name = name(id, HexFormat.of().formatHex(Records.sha256(use.bytes().toByteArray())));
    return !store.has(name) && store.create(name, use.bytes());
  }

  /** Those of the house that uploaded it, or none if that is not recorded. */
  static List<Use> of(ObjectStore store, String id) throws IOException {
    List<String> names = store.list(name(id, ""));
    if (!names.contains(name(id, FIRST))) {
      return List.of();
    }
    List<Use> uses = new ArrayList<>();
    for (String name : names) {
      uses.add(Use.parse(store.get(name)));
    }
    String house = uses.getFirst().house();
    return uses.stream().filter(use -> use.house().equals(house)).distinct().toList();
  }

  private static String name(String id, String use) {
    return FOLDER + id + "/" + use;
  }
}
