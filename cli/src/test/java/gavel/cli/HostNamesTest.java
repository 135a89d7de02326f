package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.transport.NettyNetwork;
import java.io.IOException;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks a host name up in a JVM that has the flags of every command. */
class HostNamesTest {
  private static final String HOSTS = "jdk.net.hosts.file";

  @Test
  void neitherAFailureNorAnAddressIsKeptForOverASecond(@TempDir Path dir) throws IOException {
    Process lookUps =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@src/main/dist/jvm/common.args",
                "-Djava.security.properties=src/main/dist/jvm/java.security",
                "-D" + HOSTS + "=" + dir.resolve("hosts"),
                "-cp",
                System.getProperty("java.class.path"),
                LookUps.class.getName())
            .start();

    assertThat(lookUps.inputReader().lines()).containsExactly("unknown", "127.0.0.2", "127.0.0.3");
  }

  static final class LookUps {
    private LookUps() {}

    static void main() throws IOException, InterruptedException {
      for (String line : List.of("", "127.0.0.2 ledger.test", "127.0.0.3 ledger.test")) {
        Files.writeString(Path.of(System.getProperty(HOSTS)), line);
        Thread.sleep(line.isEmpty() ? 0 : 1100);
        try {
          IO.println(
              NettyNetwork.resolve("ledger.test:1").getFirst().getAddress().getHostAddress());
        } catch (UnknownHostException _) {
          IO.println("unknown");
        }
      }
    }
  }
}
