package gavel.cli;

import static gavel.cli.Run.gavel;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a newcomer gets wrong is answered in one line, and leaves nothing behind. */
class MistakesIT {
  @TempDir Path temp;

  @Test
  void aBusyPort() throws Exception {
    int port = FreePorts.range();
    try (ServerSocket _ = FreePorts.occupy(port)) {
      gavel("up", "--dir", temp.resolve("d"), "--port", port).failedWithOneLine("port " + port);
    }
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void tooManyNodesOrAnUnknownOption() throws Exception {
    gavel("up", "--dir", temp, "--ledgers", 51).failedWithOneLine("from 1 to 50");
    gavel("up", "--dir", temp, "--colour").failedWithOneLine("--colour");
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void aLocaleThatIsNotInstalledGarblesNoNameAndStrayBytesAreRefused() throws Exception {
    Path secrets = temp.resolve("secrets");
    gavel("secrets", secrets).succeeded();
    String token = tokenForHouse("M\\303\\274ller", secrets).succeeded();
    assertThat(new String(Base64.getUrlDecoder().decode(token.split("\\.", 3)[1]), UTF_8))
        .contains("Müller");
    tokenForHouse("M\\374ller", secrets).failedWithOneLine("encoding");
    tokenForHouse("", secrets).failedWithOneLine("--house");
  }

  private static Run tokenForHouse(String escaped, Path secrets) throws Exception {
    String script = "\"$0\" token a --role admin --house \"$(printf \"$1\")\" --secrets \"$2\"";
    ProcessBuilder shell = Run.command(Path.of("bash"), "-c", script, Run.GAVEL, escaped, secrets);
    shell.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    shell.environment().put("LANG", "xx_XX.UTF-8");
    return Run.of(shell);
  }

  @Test
  void ctrlCDuringTheLaunchLeavesNoNode() throws Exception {
    Path dir = temp.toRealPath();
    Process up =
        Run.command(Run.GAVEL, "up", "--dir", dir, "--port", FreePorts.range(), "--ledgers", 6)
            .start();
    while (up.isAlive() && !Files.exists(dir.resolve("logs/ledger-1.log"))) {
      Thread.sleep(1);
    }
    up.destroy();
    up.waitFor();

    List<ProcessHandle> left =
        ProcessHandle.allProcesses()
            .filter(it -> it.info().commandLine().orElse("").contains("@" + dir + "/config/"))
            .toList();
    left.forEach(ProcessHandle::destroyForcibly);
    assertThat(dir.resolve("logs/ledger-1.log")).exists();
    assertThat(left).isEmpty();
  }

  @Test
  void noDemoIsRefusedWhileGuestsCanSignIn() throws Exception {
    int port = FreePorts.range();
    try {
      gavel("up", "--dir", temp, "--port", port, "--ledgers", 1, "--gateways", 1, "--detach")
          .succeeded();
      gavel("up", "--dir", temp, "--no-demo", "--gateways", 2, "--detach")
          .failedWithOneLine("signing guests in");
    } finally {
      gavel("down", "--dir", temp);
    }
  }

  @Test
  void aFolderWithNoCluster() throws Exception {
    gavel("start", "ledger-1", "--dir", temp).failedWithOneLine("there is no cluster in");
    assertThat(temp).isEmptyDirectory();
  }

  @Test
  void aSuggestedCommandCanBePastedIntoAShell() throws Exception {
    Path odd = temp.toRealPath().resolve("Ann's $HOME sale");
    String hint = gavel("start", "ledger-1", "--dir", odd).err().split("or run: ", -1)[1];
    Run words = Run.of(Run.command(Path.of("bash"), "-c", "printf '%s\\n' " + hint));
    assertThat(words.succeeded().lines())
        .containsExactly(Run.GAVEL.toString(), "up", "--dir", odd.toString());
  }

  @Test
  void anEmptyLedgerThatWasNotToldToFoundACluster() throws Exception {
    Path secrets = temp.resolve("secrets");
    gavel("secrets", secrets).succeeded();
    gavel("secrets", secrets).failedWithOneLine("already exists");
    Path options =
        Files.writeString(
            temp.resolve("ledger.conf"),
            """
            # One option a line.
            --name a
            --data "%s"
            --secrets "%s"
            --accounts http://127.0.0.1:%d/
            """
                .formatted(temp.resolve("data"), secrets, FreePorts.range()));
    gavel("ledger", "@" + options).failedWithOneLine("give --seed to join a cluster");
  }

  @Test
  void theLauncherWorksThroughALinkAndIgnoresAnOldJavaHome() throws Exception {
    Path old = Files.createDirectories(temp.resolve("jdk-17/bin")).resolve("java");
    assertThat(Files.writeString(old, "#!/bin/sh\nexit 9\n").toFile().setExecutable(true)).isTrue();
    Files.writeString(temp.resolve("jdk-17/release"), "JAVA_VERSION=\"17.0.15\"\n");
    ProcessBuilder command =
        Run.command(Files.createSymbolicLink(temp.resolve("link"), Run.GAVEL), "--version");
    command.environment().put("JAVA_HOME", temp.resolve("jdk-17").toString());
    command
        .environment()
        .put("PATH", System.getProperty("java.home") + "/bin:" + System.getenv("PATH"));
    assertThat(Run.of(command.directory(temp.toFile())).succeeded()).startsWith("gavel ");
  }
}
