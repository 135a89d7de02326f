package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.cli.ClusterFile.Node;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Starts, finds and stops the processes of a local cluster. */
final class NodeProcesses {
  private static final Duration LONGEST_LAUNCH = Duration.ofSeconds(30);
  private static final Duration LONGEST_EXIT = Duration.ofMinutes(2);
  private static final Duration GRACE = Duration.ofSeconds(30);

  // Job control gives the node a process group of its own, out of reach of the terminal's signals.
  // SIGHUP is ignored before the fork, since nohup would leave a moment in which it could kill.
  // The shell outlasts Ctrl-C, so as to report the pid.
  private static final String DETACH =
      "log=$1; shift; trap '' HUP; trap : INT; set -m; \"$@\" >>\"$log\" 2>&1 </dev/null & echo $!";

  private final ClusterFolder folder;

  NodeProcesses(ClusterFolder folder) {
    this.folder = folder;
  }

  /** Runs the node through the launcher, as on a real machine, and returns its pid. */
  long launch(Node node, List<String> extraOptions) throws IOException {
    Path log = folder.logFile(node.name());
    Files.createDirectories(log.resolveSibling("."));
    var command = new ArrayList<>(List.of("bash", "-c", DETACH, "detach", log.toString()));
    command.add(Path.of(System.getProperty("gavel.home"), "gavel").toString());
    command.add(node.role().toString());
    command.add(marker(node));
    command.addAll(extraOptions);
    var builder = new ProcessBuilder(command).directory(folder.path().toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    // A node sizes itself by its cores, and here it has only a share of them.
    int share = Runtime.getRuntime().availableProcessors() / folder.read().nodes().size();
    builder.environment().putIfAbsent("GAVEL_CORES", Integer.toString(Math.max(2, share)));
    Process shell = builder.redirectError(Redirect.DISCARD).start();
    try (var output = shell.getInputStream()) {
      return Long.parseLong(new String(output.readAllBytes(), UTF_8).strip());
    }
  }

  /** Waits until the launcher has become the node's JVM. */
  void awaitLaunched(Node node) throws InterruptedException {
    awaitLauncher(node);
    requireRunning(node);
  }

  /** Until the launcher has become a JVM or has ended, {@link #stop} may overlook it. */
  void awaitLauncher(Node node) throws InterruptedException {
    // A process has no command line for a moment while it changes program, so that is read last.
    Poll.until(LONGEST_LAUNCH, () -> withPid(node).isEmpty() || (isJvm(node) && isRunning(node)));
  }

  private static boolean isJvm(Node node) {
    return withPid(node)
        .flatMap(process -> process.info().command())
        .filter(command -> command.endsWith("/java"))
        .isPresent();
  }

  /** A dying process loses its command line with its first thread, and its ports with its last. */
  static void awaitLastThread(Node node) throws InterruptedException {
    Poll.until(LONGEST_EXIT, () -> withPid(node).filter(NodeProcesses::isDying).isEmpty());
  }

  private static boolean isDying(ProcessHandle process) {
    String[] threads = Path.of("/proc", Long.toString(process.pid()), "task").toFile().list();
    return threads != null
        && threads.length > 1
        && process.info().commandLine().orElse("").isEmpty();
  }

  boolean isRunning(Node node) {
    return find(node).isPresent();
  }

  /** Fails with the end of the node's log if it has stopped. */
  void requireRunning(Node node) {
    if (isRunning(node)) {
      return;
    }
    Path log = folder.logFile(node.name());
    try (var lines = Files.lines(log)) {
      String last =
          lines.filter(line -> !line.startsWith("\t")).reduce("", (earlier, later) -> later);
      throw new CommandFailure("%s stopped: %.300s (see %s)".formatted(node.name(), last, log));
    } catch (IOException e) {
      throw new CommandFailure(node.name() + " stopped, and " + log + " cannot be read", e);
    }
  }

  /** Stops gateways and broadcasters first, so that the bids they hold are answered. */
  void stop(List<Node> nodes) throws IOException, InterruptedException {
    resume(nodes);
    terminate(nodes.stream().filter(node -> node.role().servesBidders()).toList());
    terminate(nodes);
  }

  /** A paused process would not see SIGTERM, and Java cannot send SIGCONT itself. */
  private void resume(List<Node> nodes) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of("bash", "-c", "kill -CONT \"$@\"", "resume"));
    running(nodes).forEach(process -> command.add(Long.toString(process.pid())));
    new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor();
  }

  private void terminate(List<Node> nodes) throws InterruptedException {
    running(nodes).forEach(ProcessHandle::destroy);
    if (!Poll.until(GRACE, () -> running(nodes).isEmpty())) {
      running(nodes).forEach(ProcessHandle::destroyForcibly);
      if (!Poll.until(GRACE, () -> running(nodes).isEmpty())) {
        throw new CommandFailure("these processes outlive even SIGKILL: " + running(nodes));
      }
    }
  }

  private List<ProcessHandle> running(List<Node> nodes) {
    return nodes.stream().flatMap(node -> find(node).stream()).toList();
  }

  /** Pids are reused, so a process counts only if its command line names this node's file. */
  private Optional<ProcessHandle> find(Node node) {
    String marker = marker(node);
    return withPid(node)
        .filter(process -> process.info().commandLine().orElse("").contains(marker));
  }

  private static Optional<ProcessHandle> withPid(Node node) {
    return Optional.ofNullable(node.pid()).flatMap(ProcessHandle::of);
  }

  private String marker(Node node) {
    return "@" + folder.configFile(node.name());
  }
}
