package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.accounts.ServedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/** One finished run of the built command. */
record Run(int status, String out, String err) {
  static final Path GAVEL = Path.of("target", "dist", "gavel").toAbsolutePath();

  static ProcessBuilder command(Path launcher, Object... arguments) {
    var command = new ArrayList<>(List.of(launcher.toString()));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    var builder = new ProcessBuilder(command);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  static Run gavel(Object... arguments) throws IOException, InterruptedException {
    return of(command(GAVEL, arguments));
  }

  /** Starts a cluster with one gateway and no sale. */
  static ClusterFolder smallCluster(Path dir, String option)
      throws IOException, InterruptedException {
    int port = FreePorts.range();
    gavel("up", "--dir", dir, "--port", port, "--gateways=1", "--no-demo", "--detach", option)
        .succeeded();
    return folder(dir);
  }

  static ClusterFolder folder(Path dir) {
    return CommandLine.populateCommand(new ClusterFolder(), "--dir", dir.toString());
  }

  /** For when a test is over. A gateway that was asked to stop would wait for its idle clients. */
  static void discardCluster(Path dir) throws IOException, InterruptedException {
    ClusterFolder folder = folder(dir);
    for (ClusterFile.Node gateway : folder.read().nodes(ClusterFile.Role.GATEWAY)) {
      if (gateway.pid() != null && new NodeProcesses(folder).isRunning(gateway)) {
        ProcessHandle.of(gateway.pid()).ifPresent(ProcessHandle::destroyForcibly);
      }
    }
    gavel("down", "--dir", dir).succeeded();
  }

  static Run of(ProcessBuilder builder) throws IOException, InterruptedException {
    return of(builder, Duration.ofMinutes(5));
  }

  static Run of(ProcessBuilder builder, Duration hang) throws IOException, InterruptedException {
    Path out = Files.createTempFile("gavel", ".out");
    Path err = Files.createTempFile("gavel", ".err");
    Process process = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      assertThat(process.waitFor(hang)).as("%s ends", builder.command()).isTrue();
      return new Run(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroy();
      Files.delete(out);
      Files.delete(err);
    }
  }

  String succeeded() {
    assertThat(status).as("%s%s", err, out).isZero();
    return out;
  }

  /** Stands for pinning the id that a restore has printed. */
  void givesReceiverOf(ClusterFolder folder) throws IOException {
    String id = succeeded().replaceAll("(?s).*cluster_id=(\\w+).*", "$1");
    ServedCluster.handOver(folder.dataDir("accounts"), id);
  }

  void failedWithOneLine(String containing) {
    assertThat(status).isNotZero();
    assertThat(err.lines()).singleElement().asString().startsWith("gavel: ").contains(containing);
  }
}
