package gavel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * The classes that a server initialised while {@link PrepareCommand} recorded it. The JVM compiles
 * a recorded method as soon as every class that it uses is initialised, so a server initialises
 * them all as it starts, and its compilers work before the first storm.
 */
final class EagerClasses {
  /** A line of the JVM's log. The names of generated classes do not match. */
  private static final Pattern INITIALISED = Pattern.compile("Initializing '([\\w/$]+)'");

  /** These bring the quick compiler a few hundred methods. */
  private static final int CLASSES_A_STEP = 200;

  private EagerClasses() {}

  static void write(Path jvmLog, Path list) throws IOException {
    Matcher matcher = INITIALISED.matcher(Files.readString(jvmLog));
    Files.write(list, matcher.results().map(each -> each.group(1).replace('/', '.')).toList());
  }

  /** Call it before other threads start, since initialisers that use each other can deadlock. */
  static void initialise() throws IOException {
    initialise(false);
  }

  /**
   * The same, for a server whose crowd may be waiting, and would otherwise meet the interpreter. It
   * keeps in step with the quick compiler, which searches its whole queue for each method.
   */
  static void initialiseAndCompile() throws IOException {
    initialise(true);
  }

  private static void initialise(boolean inStep) throws IOException {
    String list = System.getProperty("gavel.classes");
    if (list == null) {
      return;
    }
    var compilers = new Compilers();
    int count = 0;
    for (String name : Files.readAllLines(Path.of(list))) {
      if (inStep && ++count % CLASSES_A_STEP == 0) {
        compilers.awaitQuick();
      }
      try {
        Class.forName(name);
      } catch (ClassNotFoundException | LinkageError e) {
        // A library made it, or tried it and did without.
        LoggerFactory.getLogger(EagerClasses.class).debug("skipped {}: {}", name, e.toString());
      }
    }
  }
}
