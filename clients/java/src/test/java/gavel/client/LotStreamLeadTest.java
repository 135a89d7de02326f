package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bidder is told of a lead that is lost, across connections, receipts and sign-ins. */
class LotStreamLeadTest extends LotStreamFixture {
  LotStreamLeadTest() throws IOException {}

  @Test
  void showsAnUpdateAndTakesSilenceAfterASignInForAStanding() throws Exception {
    send(first, json("{'type':'standing','sale':'s','lot':'1','bidder':'a','leads':true}"));
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    assertThat(heard).isEmpty();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      assertThat(next(second, "type")).isEqualTo("join");
      send(second, json("{'type':'signed_in','bidder':'a'}"));
      send(second, state("1", 2).replace("}", ",\"ref\":7}"));
      second
          .getOutputStream()
          .write(new byte[] {(byte) 0x82, 8, 1, 7, (byte) 0x81, 1, 3, 9, 10, 0});
      assertThat(List.of(heard.take(), heard.take(), heard.take()))
          .containsExactly("outbid", "version 2", "version 129");
    }
  }

  @Test
  void reportsALeadThatWasLostBetweenConnections() throws Exception {
    String standing = "{'type':'standing','sale':'s','lot':'1','bidder':'a','leads':%b}";
    send(first, json(standing.formatted(true)));
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(second, json(standing.formatted(false)));
      send(second, 2);
      assertThat(List.of(heard.take(), heard.take())).containsExactly("outbid", "version 2");
    }
  }

  @Test
  void reportsItAlsoIfOnlyANoticeToldOfTheLead() throws Exception {
    send(first, json("{'type':'leading','sale':'s','lot':'1','version':1}"));
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(second, standing(2, false));
      send(second, 2);
      send(second, json("{'type':'outbid','sale':'s','lot':'1','version':2}"));
      send(second, 3);
      assertThat(take(4)).containsExactly("leading", "outbid", "version 2", "version 3");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeadThatEndedInAPassIsNotLostAgainToAnAfterSale(boolean signsInAgain) throws Exception {
    send(first, standing(2, true));
    send(first, json("{'type':'leading','sale':'s','lot':'1','version':2}"));
    send(first, json("{'type':'passed','sale':'s','lot':'1','version':3}"));
    if (signsInAgain) {
      send(first, standing(3, true));
    }
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(second, standing(3, false));
      send(second, 3);
      assertThat(take(3)).containsExactly("leading", "passed", "version 3");
    }
  }

  @Test
  void reportsItAlsoIfTheTokenIsNotForTheJoinedSale() throws Exception {
    send(first, json("{'type':'standing','sale':'s','lot':'1','bidder':'a','leads':true}"));
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(
          second, json("{'type':'signed_in','bidder':null,'elsewhere':{'sale':'s','bidder':'a'}}"));
      send(second, 2);
      assertThat(heard.take()).isEqualTo("outbid");
    }
  }

  @Test
  void saysThatReopeningTookAPaddleBackBetweenConnections() throws Exception {
    send(first, standing(2, true));
    send(first, state("1", 2).replace("open", "hammered"));
    assertThat(heard.take()).isEqualTo("version 2");
    send(first, json("{'type':'reconnect'}"));
    first.getInputStream().readAllBytes();
    try (Socket second = upgrade(acceptAfter(Backoff.DEFAULT.first()))) {
      send(second, standing(3, false).replace("}", json(",'reason':'reopened'}")));
      send(second, 3);
      assertThat(take(3)).containsExactly("stale", "outbid reopened", "version 3");
    }
  }

  @Test
  void reportsOnceALeadThatOnlyAReceiptShowed() throws Exception {
    signIn();
    send(first, standing(1, false));
    lead("token", 2);
    send(first, 3);
    send(first, 4);
    assertThat(take(3)).containsExactly("version 3", "outbid", "version 4");

    // The state may overtake the receipt, which may be a repeat.
    send(first, 6);
    assertThat(take(1)).containsExactly("version 6");
    lead("token", 5);
    lead("token", 5);
    send(first, 7);
    send(first, 8);
    assertThat(take(3)).containsExactly("outbid", "version 7", "version 8");
  }

  @Test
  void aReceiptAddsNothingToALeadThatTheGatewayShowed() throws Exception {
    signIn();
    send(first, standing(2, true));
    lead("token", 2);
    send(first, standing(3, false));
    send(first, 3);
    send(first, json("{'type':'outbid','sale':'s','lot':'1','version':3}"));
    send(first, 4);
    assertThat(take(3)).containsExactly("version 3", "outbid", "version 4");
    lead("token", 2);
    send(first, 5);
    assertThat(take(1)).containsExactly("version 5");
  }

  @Test
  void guessesNoLossFromAnothersReceiptOrFromAStandingThatHasEnded() throws Exception {
    signIn();
    send(first, standing(1, false));
    lead("another's token", 2);
    send(first, 3);
    assertThat(take(1)).containsExactly("version 3");
    lead("token", 4);
    send(first, json("{'type':'error','status':503,'code':'keys_unavailable'}"));
    send(first, 5);
    send(first, 6);
    assertThat(take(3)).containsExactly("keys_unavailable", "version 5", "version 6");
  }

  @Test
  void anyRefusalOfATokenIsASignOutButAWatchsIsNot() throws Exception {
    signIn();
    send(first, json("{'type':'error','status':400,'code':'invalid'}"));
    send(first, json("{'type':'error','status':403,'code':'forbidden'}"));
    send(first, json("{'type':'error','status':400,'code':'bad_watch','sale':'t'}"));
    assertThat(heard.take()).isEqualTo("bad_watch");
    assertThat(nextToken(first)).isEqualTo("renewed after invalid");
    assertThat(nextToken(first)).isEqualTo("renewed after forbidden");
  }

  @Test
  void aTokenThatThereWasNoRoomForIsSentAgain() throws Exception {
    signIn();
    send(first, json("{'type':'error','status':429,'code':'rate_limited'}"));
    assertThat(heard.take()).isEqualTo("rate_limited");
    thread.advance(Duration.ofSeconds(1));
    stream.signIn("next");
    assertThat(nextToken(first)).isEqualTo("token");
  }

  @Test
  void reportsOnceALeadThatWasLostWhileSignedOut() throws Exception {
    String standing =
        "{'type':'standing','sale':'s','lot':'1','version':%d,'bidder':'a','leads':%b}";
    for (int version = 2; version <= 3; version++) {
      send(first, json(standing.formatted(version - 1, true)));
      send(first, json("{'type':'error','status':401,'code':'token_expired'}"));
      nextToken(first);
      send(first, json(standing.formatted(version, false)));
      if (version == 3) {
        // The gateway has held its own back, since no token was refused meanwhile.
        send(first, json("{'type':'outbid','sale':'s','lot':'1','version':3}"));
      }
      send(first, version);
      assertThat(heard.take()).isEqualTo("outbid");
      assertThat(heard.take()).isEqualTo("version " + version);
    }
  }

  private static String standing(int version, boolean leads) {
    return json(
        "{'type':'standing','sale':'s','lot':'1','version':%d,'bidder':'a','leads':%b}"
            .formatted(version, leads));
  }

  /** Bids through another gateway, whose receipt says "leading" at this version. */
  private void lead(String token, int version) throws Exception {
    String receipt =
        json("{'sale':'s','lot':'1','standing':'leading','version':%d}".formatted(version));
    var other = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    other.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(201, 0);
          exchange.getResponseBody().write(receipt.getBytes(UTF_8));
          exchange.close();
        });
    other.start();
    var uri = URI.create("http://localhost:" + other.getAddress().getPort());
    try (var client = new GavelClient(List.of(uri), Duration.ofMinutes(1))) {
      client.sharingReceipts(stream);
      client.bid(token, Bid.of("s", "1", 100, Bid.Kind.MAX));
    } finally {
      other.stop(0);
    }
  }
}
