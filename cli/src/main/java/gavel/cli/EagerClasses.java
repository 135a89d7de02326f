package gavel.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * The classes that a server initialised while {@link PrepareCommand} recorded it. The JVM compiles
 * a recorded method as soon as every class that it uses is initialised, so a server initialises
 * them all, and its compilers work before the first storm. See journal/starting-fast.md.
 *
 * <p>That takes seconds of CPU, so it gives way to the start and to a waiting crowd. The list keeps
 * the recorded order. So wherever initialisers use each other, this thread enters where one of the
 * server's own did, and adds no new way for them to deadlock.
 */
final class EagerClasses {
  /** The launcher sets this property if the server has been prepared. */
  private static final String LIST = "gavel.classes";

  /** A line of the JVM's log. The names of generated classes do not match. */
  private static final Pattern INITIALISED = Pattern.compile("Initializing '([\\w/$]+)'");

  /** These bring the quick compiler a few hundred methods. */
  private static final int CLASSES_A_STEP = 200;

  /** A server that uses less of a core than this has time to spare. */
  private static final double SPARE = 0.2;

  /** Long enough that a throttled machine's pause is not taken for a lull. */
  private static final long REST_NANOS = 500_000_000;

  /** A crowd has returned by then, and a server that is always busy must not stay slow. */
  private static final long GIVES_WAY_NANOS = 30_000_000_000L;

  private EagerClasses() {}

  static void write(Path jvmLog, Path list) throws IOException {
    Matcher matcher = INITIALISED.matcher(Files.readString(jvmLog));
    Files.write(list, matcher.results().map(each -> each.group(1).replace('/', '.')).toList());
  }

  static boolean areRecorded() {
    return System.getProperty(LIST) != null;
  }

  /** Returns at once. */
  static void initialiseInSpareTime() {
    if (areRecorded()) {
      Path list = Path.of(System.getProperty(LIST));
      Thread.ofPlatform().name("warm-up").daemon().start(() -> initialise(list));
    }
  }

  /** It keeps in step with the quick compiler, which searches its whole queue for each method. */
  private static void initialise(Path list) {
    long began = System.nanoTime();
    var compilers = new Compilers();
    compilers.lowerOptimising();
    try {
      List<String> names = Files.readAllLines(list);
      var load = new OwnLoad();
      LockSupport.parkNanos(REST_NANOS);
      for (int i = 0; i < names.size(); i++) {
        if (i % CLASSES_A_STEP == 0) {
          compilers.awaitQuick();
          while (System.nanoTime() - began < GIVES_WAY_NANOS && load.sinceLastAsked() > SPARE) {
            LockSupport.parkNanos(REST_NANOS);
          }
        }
        initialise(names.get(i));
      }
      LoggerFactory.getLogger("Node").info("compiled the recorded code");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void initialise(String name) {
    try {
      Class.forName(name);
    } catch (ClassNotFoundException | LinkageError e) {
      // A library made it, or tried it and did without.
      LoggerFactory.getLogger(EagerClasses.class).debug("skipped {}: {}", name, e.toString());
    }
  }

  /** What the server's other threads use. The JVM hides its compilers from this count. */
  private static final class OwnLoad {
    private long askedAt = System.nanoTime();
    private long used = cpuNanos();

    /** In cores. */
    double sinceLastAsked() {
      long before = used;
      long since = askedAt;
      used = cpuNanos();
      askedAt = System.nanoTime();
      // A thread that ends takes its time out of the count.
      return (double) Math.abs(used - before) / (askedAt - since);
    }

    private static long cpuNanos() {
      var threads = ManagementFactory.getThreadMXBean();
      long all = LongStream.of(threads.getAllThreadIds()).map(threads::getThreadCpuTime).sum();
      return all - threads.getCurrentThreadCpuTime();
    }
  }
}
