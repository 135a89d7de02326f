package gavel.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.bidding.FlatBids;
import gavel.auction.bidding.Outcome;
import gavel.auction.state.BidRequest;
import gavel.protocol.auction.BidKind;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BidRendererTest {
  private final BidRenderer renderer = new BidRenderer();
  private final FlatBids flat = new FlatBids();
  private final Random random = new Random(1);
  private final BidRequest bid = new BidRequest();
  private final Outcome outcome = new Outcome();

  /** These are the bytes that 0.4.0 gave, and that a retry must get from every later release. */
  @Test
  void theRenderingStays() {
    bid.sale = "s";
    bid.lot = "7";
    bid.key = "k";
    bid.amount = 1200;
    outcome.at = 1_900_000_000_001L;
    outcome.version = 5;
    outcome.leading = true;
    outcome.price = 1100;
    outcome.bidderNumber = 3;
    outcome.serial = 2;
    assertThat(text(renderer.body(bid, flat.encode(outcome))))
        .isEqualTo(
            "{'receipt':'s-3-2','sale':'s','lot':'7','key':'k','amount':1200,'kind':'exact',"
                + "'standing':'leading','price':1100,'version':5,'ends_at':null,"
                + "'at':'2030-03-17T17:46:40.001Z'}");
    outcome.code = "too_low";
    outcome.ask = 1300;
    outcome.currency = "GBP";
    outcome.endsAt = 1_900_000_060_000L;
    assertThat(text(renderer.message(bid, flat.encode(outcome))))
        .isEqualTo(
            "{'type':'error','title':'Conflict','status':409,'code':'too_low',"
                + "'detail':'the ask is 13.00 GBP','sale':'s','lot':'7','key':'k','amount':1200,"
                + "'kind':'exact','at':'2030-03-17T17:46:40.001Z','version':5,'ask':1300,"
                + "'ends_at':'2030-03-17T17:47:40.000Z'}");
  }

  @Test
  void anOutcomeIsRenderedJustAsItsResultIs() {
    int direct = 0;
    for (int i = 0; i < 50_000; i++) {
      draw();
      ByteString record = flat.encode(outcome);
      ByteString result = outcome.toResult(bid);
      assertSame(renderer.body(bid, record), renderer.body(bid, result));
      assertSame(renderer.message(bid, record), renderer.message(bid, result));
      direct += renderer.direct(bid, outcome, true) == null ? 0 : 1;
    }
    assertThat(direct).isBetween(10_000, 40_000);
  }

  private void draw() {
    bid.sale = name(128);
    bid.lot = name(128);
    bid.key = name(255);
    bid.amount = number();
    bid.kind = random.nextBoolean() ? BidKind.MAX : BidKind.EXACT;
    outcome.code = pick("", "", "too_low", "too_low", "too_low", "closed");
    outcome.at = number() >> 8;
    outcome.endsAt = number() >> 8;
    outcome.version = number();
    outcome.leading = random.nextBoolean();
    outcome.price = number();
    outcome.bidderNumber = number();
    outcome.serial = number();
    outcome.ask = random.nextBoolean() ? 100 : number();
    outcome.receivedAt = random.nextInt(20) / 19;
    outcome.rungBelow = random.nextInt(20) / 19;
    outcome.rungAbove = random.nextInt(20) / 19;
    outcome.currency = pick("GBP", "JPY", "KWD");
    outcome.detail = random.nextInt(10) == 0 ? "it \"ended\"" : "";
  }

  private String name(int longest) {
    return random.nextInt(10) > 0
        ? pick("a", "x-1 /y~", "z".repeat(longest))
        : pick("\"", "a\\", "é", "\177", "\n", "𝄞".repeat(longest));
  }

  private long number() {
    return random.nextLong(1L << random.nextInt(54));
  }

  private String pick(String... texts) {
    return texts[random.nextInt(texts.length)];
  }

  private static void assertSame(BidRenderer.Rendered one, BidRenderer.Rendered other) {
    assertThat(List.of(one.status(), one.version(), one.leading(), new String(one.json(), UTF_8)))
        .isEqualTo(
            List.of(
                other.status(), other.version(), other.leading(), new String(other.json(), UTF_8)));
  }

  private static String text(BidRenderer.Rendered rendered) {
    return new String(rendered.json(), UTF_8).replace('"', '\'');
  }
}
