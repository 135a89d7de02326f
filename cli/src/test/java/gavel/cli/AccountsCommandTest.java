package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AccountsCommandTest {
  @TempDir Path temp;
  private volatile Instant now = Instant.now();

  @Test
  void anIdleReceiverFetchesItsProvidersKeys() throws Exception {
    var anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    var fetches = new Semaphore(0);
    HttpServer provider = HttpServer.create(anyPort, 0);
    provider.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("{\"keys\":[]}".getBytes(UTF_8));
          exchange.close();
          fetches.release();
        });
    provider.start();
    Secrets.generate(temp.resolve("secrets"));
    var command = new AccountsCommand();
    new CommandLine(command)
        .registerConverter(InetSocketAddress.class, _ -> anyPort)
        .parseArgs(
            "--data=" + temp.resolve("books"),
            "--secrets=" + temp.resolve("secrets"),
            "--identity-provider=h,i,a,http://127.0.0.1:" + provider.getAddress().getPort());
    try (var _ = command.start(() -> now)) {
      assertThat(fetches.tryAcquire(60, TimeUnit.SECONDS)).as("at the start").isTrue();
      now = now.plusSeconds(300);
      assertThat(fetches.tryAcquire(60, TimeUnit.SECONDS)).as("5 minutes later").isTrue();
    } finally {
      provider.stop(0);
    }
  }
}
