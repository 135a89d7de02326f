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
  private record Upload(String key, String query, String file) {}

  private record Reply(int status, String body) {}

  private static final Reply LOST =
      new Reply(503, "{\"code\": \"outcome_unknown\", \"detail\": \"it may yet be recorded\"}");

  private final List<Upload> uploads = new CopyOnWriteArrayList<>();
  @TempDir Path temp;

  @Test
  void aFileWhoseAnswerWasLostIsSentAgainUnderItsKey() throws Exception {
    var saved = new Reply(200, "{\"rows\": 1, \"created\": 1, \"updated\": 0, \"unchanged\": 0}");
    assertThat(importThrough(LOST, saved).succeeded()).contains("Imported 1 lot into s: 1 new");
    String key = uploads.getFirst().key();
    assertThat(key).isNotBlank();
    assertThat(uploads)
        .hasSize(2)
        .containsOnly(new Upload(key, "dry_run=false&based_on=7", "Lot\n1\n"));
  }

  @Test
  void laterFailuresDoNotHideThatItMayHaveBeenSaved() throws Exception {
    var noQuorum = new Reply(503, "{\"code\": \"no_quorum\", \"detail\": \"not recorded\"}");
    Run run = importThrough(LOST, noQuorum, new Reply(503, "{}"));
    assertThat(run.status()).isOne();
    assertThat(run.err().lines()).last().isEqualTo("gavel: it may yet be recorded");
    assertThat(uploads).hasSize(3);
  }

  private Run importThrough(Reply... script) throws Exception {
    var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/v1/sales/s/catalogue", exchange -> answer(exchange, script[uploads.size()]));
    gateway.createContext(
        "/v1/sales/s/summary", exchange -> reply(exchange, new Reply(200, "{\"revision\": 7}")));
    gateway.start();
    try {
      Path lots = Files.writeString(temp.resolve("lots.csv"), "Lot\n1\n");
      String url = "http://127.0.0.1:" + gateway.getAddress().getPort();
      ProcessBuilder command = Run.command(Run.GAVEL, "import", lots, "--sale=s", "--gateway", url);
      command.environment().put("GAVEL_TOKEN", "token");
      return Run.of(command);
    } finally {
      gateway.stop(0);
    }
  }

  private void answer(HttpExchange exchange, Reply reply) throws IOException {
    String file = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    uploads.add(new Upload(key, exchange.getRequestURI().getQuery(), file));
    reply(exchange, reply);
  }

  private static void reply(HttpExchange exchange, Reply reply) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().add("Content-Type", "application/json");
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    }
  }
}
