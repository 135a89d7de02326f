package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The import command, against a scripted gateway. */
class ImportRetryIT {
  private record Upload(String key, String file) {}

  private final List<Upload> uploads = new CopyOnWriteArrayList<>();
  @TempDir Path temp;

  @Test
  void aFileWhoseAnswerWasLostIsSentAgainUnderItsKey() throws Exception {
    var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext("/v1/sales/s/catalogue", this::answer);
    gateway.start();
    try {
      Path lots = Files.writeString(temp.resolve("lots.csv"), "Lot\n1\n");
      String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
      ProcessBuilder command = Run.command(Run.GAVEL, "import", lots, "--sale=s", "--gateway", url);
      command.environment().put("GAVEL_TOKEN", "token");
      assertThat(Run.of(command).succeeded()).contains("1 new");
    } finally {
      gateway.stop(0);
    }
    String key = uploads.getFirst().key();
    assertThat(key).isNotBlank();
    assertThat(uploads).hasSize(2).containsOnly(new Upload(key, "Lot\n1\n"));
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean lost = uploads.isEmpty();
      String file = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      uploads.add(new Upload(exchange.getRequestHeaders().getFirst("Idempotency-Key"), file));
      String body =
          lost
              ? "{\"code\": \"outcome_unknown\"}"
              : "{\"rows\": 1, \"created\": 1, \"updated\": 0, \"unchanged\": 0}";
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(lost ? 503 : 200, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
