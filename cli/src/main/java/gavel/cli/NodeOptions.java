package gavel.cli;

import gavel.ports.Deadlines;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** What the commands that run one node have in common. */
final class NodeOptions {
  static final String FOOTER = "%nOptions may also come from a file, named as @FILE.";

  private static final Duration LONGEST_STOP = Duration.ofMillis(Deadlines.LONGEST_STOP);

  @Option(
      names = "--secrets",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's secrets, as written by 'gavel secrets'.")
  private Path secrets;

  Path secretsFile() {
    return secrets;
  }

  Secrets secrets() throws IOException {
    Secrets read = Secrets.read(secrets);
    if (Files.getPosixFilePermissions(secrets).contains(PosixFilePermission.OTHERS_READ)) {
      LoggerFactory.getLogger("Node")
          .warn("any user of this machine can read the secrets; run: chmod o-r {}", secrets);
    }
    return read;
  }

  /** Never returns. SIGTERM or Ctrl-C closes the node, and then the JVM ends. */
  static int serve(String name, @Nullable InetSocketAddress listen, AutoCloseable node)
      throws InterruptedException {
    Logger log = LoggerFactory.getLogger("Node");
    Runnable close =
        () -> {
          log.atInfo().addKeyValue("node", name).log("stopping");
          try {
            node.close();
            log.atInfo().addKeyValue("node", name).log("stopped");
          } catch (Exception e) {
            log.error("could not stop cleanly", e);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(() -> runBounded(close), "shutdown"));
    log.atInfo()
        .addKeyValue("node", name)
        .addKeyValue("listen", listen == null ? "none" : NetUtil.toSocketAddressString(listen))
        .addKeyValue("pid", ProcessHandle.current().pid())
        .log("started");
    new CountDownLatch(1).await();
    return 0;
  }

  /** A node is safe to kill at any moment, so one that is stuck is not waited for. */
  private static void runBounded(Runnable close) {
    try {
      Thread.ofPlatform().name("close").start(close).join(LONGEST_STOP);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
