package gavel.simulator;

import gavel.simulator.Simulation.Report;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a seed that catches each planted bug. It swaps each bug's classes in and out of one JVM, as
 * a Java agent, because warming up a JVM costs more than most searches do.
 */
public final class PlantedBugs {
  private static final int SEEDS_PER_BUG = 5000;

  private static @Nullable Instrumentation instrumentation;

  private PlantedBugs() {}

  public static void premain(String options, Instrumentation given) {
    instrumentation = given;
  }

  /** Takes a folder for each bug, with its classes and a file {@code faults} of fault kinds. */
  public static void main(String[] folders) throws Exception {
    boolean allCaught = true;
    for (String name : folders) {
      Path folder = Path.of(name);
      Optional<Report> caught = catchingSeed(folder);
      System.out.printf(
          "%-28s %s%n",
          folder.getFileName(),
          caught
              .map(report -> "seed " + report.seed() + " broke " + report.broken())
              .orElse("NOT CAUGHT in " + SEEDS_PER_BUG + " seeds"));
      allCaught &= caught.isPresent();
    }
    System.exit(allCaught ? 0 : 1);
  }

  /** The first seed that fails with the bug and passes without it. */
  private static Optional<Report> catchingSeed(Path folder)
      throws IOException, ClassNotFoundException, UnmodifiableClassException {
    List<Faults.Kind> faults = Faults.parse(Files.readString(folder.resolve("faults")).strip());
    List<ClassDefinition> patched = new ArrayList<>();
    List<ClassDefinition> original = new ArrayList<>();
    for (Path file : classFiles(folder)) {
      String resource = folder.relativize(file).toString();
      Class<?> type = Class.forName(resource.replace(".class", "").replace('/', '.'));
      patched.add(new ClassDefinition(type, Files.readAllBytes(file)));
      try (InputStream bytes = ClassLoader.getSystemResourceAsStream(resource)) {
        original.add(new ClassDefinition(type, Objects.requireNonNull(bytes).readAllBytes()));
      }
    }
    for (long first = 0; ; ) {
      redefine(patched);
      Optional<Report> failure = firstFailure(first, SEEDS_PER_BUG - first, faults);
      redefine(original);
      if (failure.isEmpty() || firstFailure(failure.get().seed(), 1, faults).isEmpty()) {
        return failure;
      }
      first = failure.get().seed() + 1;
    }
  }

  private static Optional<Report> firstFailure(long first, long count, List<Faults.Kind> faults) {
    return Seeds.run(first, count, faults).stream().filter(r -> r.broken() != null).findFirst();
  }

  private static List<Path> classFiles(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(file -> file.toString().endsWith(".class")).toList();
    }
  }

  private static void redefine(List<ClassDefinition> classes)
      throws ClassNotFoundException, UnmodifiableClassException {
    Objects.requireNonNull(instrumentation, "run this through `simulate planted`")
        .redefineClasses(classes.toArray(ClassDefinition[]::new));
  }
}
