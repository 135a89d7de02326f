package gavel.cli.operator;

import gavel.gateway.photographs.ArchivedPhotographs;
import gavel.gateway.photographs.Images;
import gavel.gateway.photographs.PhotographNames;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import gavel.storage.archive.SideBySide;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/** Looks in the archive or a backup for every photograph that a lot names. */
final class PhotographCheck {
  /**
   * The exit status if only photographs are lacking. Staff can type the address of one that never
   * was, and that must not hide a failure of the rest.
   */
  static final int LACKS_SOME = 3;

  private static final int AT_ONCE = 16;

  private record Shown(String sale, String id) {}

  private final Set<Shown> shown = ConcurrentHashMap.newKeySet();

  /** For any thread. */
  void add(String sale, String image) {
    Images.anyIdOf(image).ifPresent(id -> shown.add(new Shown(sale, id)));
  }

  /** Those with a photograph of which some size is not among these files. */
  List<String> salesThatLackSome(Set<String> files) {
    return shown.stream()
        .filter(it -> !files.containsAll(PhotographNames.ofEverySize(it.id())))
        .map(Shown::sale)
        .distinct()
        .sorted()
        .toList();
  }

  /** Those with a photograph that is missing or broken there. */
  List<String> salesThatLackSome(ObjectStore archive) throws IOException {
    Set<String> sales = new TreeSet<>();
    for (List<Shown> some : shown.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
      List<Boolean> whole =
          SideBySide.run(
              some.stream()
                  .<Background.Job<Boolean>>map(
                      it -> () -> ArchivedPhotographs.isWholeIn(archive, it.id()))
                  .toList());
      for (int i = 0; i < some.size(); i++) {
        if (!whole.get(i)) {
          sales.add(some.get(i).sale());
        }
      }
    }
    return List.copyOf(sales);
  }
}
