package gavel.notify;

import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TextHookTest {
  @Test
  @Timeout(120)
  void aHookThatStallsAfterItsHeadersMeetsTheDeadline() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(200, 10);
          call.getResponseBody().flush();
        });
    server.start();
    try {
      var url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var hook = new TextHook(url, "whsec_" + "A".repeat(32), Duration.ofSeconds(1));
      var key = new Notice.Key("s", "1", "ada", Notice.Kind.OUTBID, Notice.Channel.TEXT);
      var message = new Message("ntc_1", key, "outbid", "", "1", "", "", "", "");
      assertThatIOException().isThrownBy(() -> hook.deliver(message));
    } finally {
      server.stop(0);
    }
  }
}
