package gavel.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client cannot tell whether its bid went by the shortcut. */
class BidShortcutTest extends GatewayFixture {
  private static final String BODY = "{\"amount\":20}";

  private final Instant began = Instant.now();

  /** Its head leaves out the date, which is checked as it is read. */
  private record Answer(Set<String> head, String body) {}

  @ParameterizedTest
  @ValueSource(ints = {409, 429, 503})
  void bothWaysGiveTheSameHeadersAndBody(int status) throws IOException {
    var refusal = Refusal.newBuilder().setStatus(status).setCode("c").setDetail("é");
    owner.result = Result.newBuilder().setRefusal(refusal).build();
    Socket socket = socket();
    send(socket, head(Role.BIDDER) + BODY);
    Answer plain = answerOn(socket);
    send(socket, head(Role.BIDDER).replace("/lots/1/", "/lots/%31/") + BODY);

    assertThat(plain).isEqualTo(answerOn(socket));
    assertThat(plain.head()).anyMatch(line -> line.startsWith("HTTP/1.1 " + status));
  }

  @Test
  void aTokenThatMayNotBidIsRefusedOnAConnectionThatHasBid() throws IOException {
    Socket socket = socket();
    send(socket, head(Role.BIDDER) + BODY);
    assertThat(answerOn(socket).body()).contains("leading");
    send(socket, head(Role.ADMIN) + BODY);
    assertThat(answerOn(socket).body()).contains("forbidden");
    String bid = head(Role.BIDDER) + BODY;
    send(socket, bid);
    assertThat(answerOn(socket).body()).contains("too_low");
    time.passForStreams(Duration.ofSeconds(61));
    send(socket, bid);
    assertThat(answerOn(socket).body()).contains("token_expired");
  }

  @Test
  void requestsBehindABidAreAnsweredAfterIt() throws Exception {
    watching(stream(), "1");
    owner.hold();
    Socket socket = socket();
    send(socket, head(Role.BIDDER) + BODY);
    owner.heldRequests.acquire();
    send(socket, "GET /nowhere HTTP/1.1\r\n\r\n" + head(Role.BIDDER) + BODY);
    owner.heldRequests.acquire();
    owner.resume();

    for (String word : List.of("leading", "not_found", "too_low")) {
      assertThat(answerOn(socket).body()).contains(word);
    }
  }

  /** A round trip on another connection lets the lane read each part by itself. */
  @Test
  void aRequestMayBeSplitAnywhere() throws IOException {
    String bid = head(Role.BIDDER) + BODY;
    Socket socket = socket();
    BlockingStream other = stream();
    for (int cut = bid.length() - 20; cut < bid.length() - 1; cut++) {
      for (int second : new int[] {cut + 1, bid.length()}) {
        for (String part :
            List.of(bid.substring(0, cut), bid.substring(cut, second), bid.substring(second))) {
          send(socket, part);
          expectNothing(other);
        }
        assertThat(answerOn(socket).body()).contains("\"amount\":20");
      }
    }
    assertThat(owner.readTimes).hasSize(38);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"POST /nowhere HTTP/1.1\r\nContent-Length: %d\r\n\r\n", "GET /x HTTP/1.1\r\nA: "})
  void aBidInsideAnotherRequestIsNoBid(String start) throws IOException {
    String bid = head(Role.BIDDER) + BODY;
    Socket socket = socket();
    send(socket, "GET /healthz HTTP/1.1\r\n\r\n" + start.formatted(bid.length()));
    answerOn(socket);
    send(socket, bid);

    assertThat(answerOn(socket).body()).contains("not_found");
    assertThat(owner.readTimes).isEmpty();
  }

  private static String head(Role role) {
    return "POST /v1/sales/s/lots/1/bids HTTP/1.1\r\nIdempotency-Key: k\r\nAuthorization: Bearer "
        + TOKENS.issue("h", "ann", role, Duration.ofSeconds(30))
        + "\r\nContent-Length: 13\r\n\r\n";
  }

  private static void send(Socket socket, String text) throws IOException {
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private Answer answerOn(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      assertThat(next).as("after %s", head).isNotNegative();
      head.append((char) next);
    }
    int length =
        Integer.parseInt(head.toString().replaceAll("(?s).*content-length: (\\d+).*", "$1"));
    Matcher date = Pattern.compile("\r\ndate: (.*)").matcher(head);
    assertThat(date.find()).as("a Date in %s", head).isTrue();
    assertThat(DateTimeFormatter.RFC_1123_DATE_TIME.parse(date.group(1), Instant::from))
        .isBetween(began.minusSeconds(1), Instant.now());
    return new Answer(
        Set.of(date.replaceFirst("").strip().split("\r\n", -1)),
        new String(socket.getInputStream().readNBytes(length), UTF_8));
  }
}
