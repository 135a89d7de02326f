package gavel.simulator;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Finds a seed that catches each planted bug. Each bug gets a class loader in one JVM, so that the
 * libraries and the generated messages are compiled only once.
 */
public final class PlantedBugs {
  private static final int SEEDS_PER_BUG = 5000;

  /** One bug leaves most cores idle while it loads its classes, and while its last seeds end. */
  private static final int BUGS_AT_ONCE = 4;

  private PlantedBugs() {}

  /**
   * Takes a folder for each bug, with its classes, its {@code first} seed, its kinds of {@code
   * faults} and the checks that it {@code breaks}.
   */
  public static void main(String[] folders) throws Exception {
    List<Callable<Boolean>> searches =
        Stream.of(folders).<Callable<Boolean>>map(name -> () -> isCaught(Path.of(name))).toList();
    boolean allCaught = true;
    try (var threads = Executors.newFixedThreadPool(BUGS_AT_ONCE)) {
      for (Future<Boolean> search : threads.invokeAll(searches)) {
        allCaught &= search.get();
      }
    }
    System.exit(allCaught ? 0 : 1);
  }

  private static boolean isCaught(Path folder) throws Exception {
    Optional<String> caught = catchingSeed(folder);
    System.out.println(
        "%-28s %s"
            .formatted(
                folder.getFileName(),
                caught.map("seed "::concat).orElse("NOT CAUGHT in " + SEEDS_PER_BUG + " seeds")));
    return caught.isPresent();
  }

  /** The first seed that breaks a named check with the bug, and not without it. */
  private static Optional<String> catchingSeed(Path folder) throws Exception {
    String faults = Files.readString(folder.resolve("faults")).strip();
    List<Check> named =
        Stream.of(Files.readString(folder.resolve("breaks")).strip().split(","))
            .map(Check::valueOf)
            .toList();
    Method withBug =
        new Patched(folder)
            .loadClass(PlantedBugs.class.getName())
            .getMethod("firstFailure", long.class, long.class, String.class);
    long from = Long.parseLong("0" + Files.readString(folder.resolve("first")).strip());
    for (long first = from; ; ) {
      Optional<String> failure =
          ((Optional<?>) withBug.invoke(null, first, from + SEEDS_PER_BUG - first, faults))
              .map(String.class::cast);
      if (failure.isEmpty()) {
        return failure;
      }
      String[] words = failure.get().split(" ", 3);
      long seed = Long.parseLong(words[0]);
      if (named.contains(Check.valueOf(words[2]))) {
        // Any change draws the seeds afresh, so faults that fail by themselves catch anything.
        Optional<String> unpatched = firstFailure(seed, 1, faults);
        if (unpatched.equals(failure)) {
          throw new IllegalStateException(
              "even without " + folder.getFileName() + ", seed " + failure.get());
        }
        if (unpatched.isEmpty()) {
          return failure;
        }
      }
      System.out.println(
          "%-28s passing over seed %s".formatted(folder.getFileName(), failure.get()));
      first = seed + 1;
    }
  }

  /** It is called across class loaders, and so takes and returns only the JDK's types. */
  public static Optional<String> firstFailure(long first, long count, String faults) {
    List<Faults.Kind> kinds = Faults.parse(faults);
    return Seeds.run(first, count, kinds).stream()
        .filter(report -> report.broken() != null)
        .map(report -> report.seed() + " broke " + report.broken())
        .findFirst();
  }

  /** Loads Gavel's own classes afresh, from the folder if it has them. */
  private static final class Patched extends ClassLoader {
    private final Path folder;

    Patched(Path folder) {
      this.folder = folder;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      String resource = name.replace('.', '/') + ".class";
      if (!name.startsWith("gavel.") || name.startsWith("gavel.protocol.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> known = findLoadedClass(name);
      if (known != null) {
        return known;
      }
      Path patched = folder.resolve(resource);
      try (InputStream in =
          Files.exists(patched)
              ? Files.newInputStream(patched)
              : Objects.requireNonNull(getSystemResourceAsStream(resource), resource)) {
        byte[] bytes = in.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
