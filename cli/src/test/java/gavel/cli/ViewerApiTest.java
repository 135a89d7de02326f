package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import gavel.gateway.auth.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ViewerApiTest {
  @Test
  void aDeletedSaleIsMissingSoItsNoticesAreDropped() throws IOException {
    assertThat(read(410, "{\"code\":\"sale_deleted\"}").isMissingNode()).isTrue();
  }

  @Test
  void aBalancersRefusalAndAColdSaleAreTriedAgain() {
    assertThatIOException().isThrownBy(() -> read(410, "{}"));
    assertThatIOException().isThrownBy(() -> read(503, "{\"code\":\"recovering\"}"));
  }

  private static JsonNode read(int status, String body) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer gateway = HttpServer.create(address, 0);
    gateway.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.getResponseHeaders().set("Content-Type", "application/problem+json");
            exchange.sendResponseHeaders(status, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    gateway.start();
    try {
      var gateways = List.of("http://127.0.0.1:" + gateway.getAddress().getPort());
      var tokens = new Tokens(List.of("s".repeat(44)));
      return new ViewerApi(gateways, null, tokens, "north").get("/v1/sales/s/lots/1/entry");
    } finally {
      gateway.stop(0);
    }
  }
}
