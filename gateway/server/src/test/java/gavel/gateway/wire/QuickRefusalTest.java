package gavel.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.BidRequest;
import gavel.gateway.bids.BidParser;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.gateway.session.Messages;
import gavel.routing.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuickRefusalTest {
  private static final byte[] NOISE = "{}[]\":,\\ sbk0-.\né".getBytes(UTF_8);

  private final QuickRefusal quick = new QuickRefusal();
  private final EmbeddedChannel client = new EmbeddedChannel(new WebSocket13FrameEncoder(true));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'bid','sale':'s','lot':'12','key':'k-1','amount':100}",
        "{'type':'bid','key':'k-1','max_total':120,'amount':100,'lot':'12','sale':'s','edition':0}",
        "{'amount': 5, 'abandon': true, 'key': 'k', 'lot': 'a b', 'sale': 's', 'type': 'bid'}"
      })
  void itSaysWhatTheParserWouldOrLeavesTheMessageAlone(String usual) {
    byte[] bid = usual.replace('\'', '"').getBytes(UTF_8);
    var said = new ByteArrayOutputStream();
    assertThat(quick.refuse(frame(bid), "s", Failure.OVERLOADED, said::writeBytes)).isOne();
    assertThat(said.toString(UTF_8)).endsWith(":" + Fields.parse(bid).money("amount") + "}");
    assertThat(quick.refuse(frame(bid), "t", Failure.OVERLOADED, _ -> {})).isZero();
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      byte[] json = bid.clone();
      for (int changes = random.nextInt(3); changes > 0; changes--) {
        json[random.nextInt(json.length)] = NOISE[random.nextInt(NOISE.length)];
      }
      int refused =
          quick.refuse(
              frame(json), "s", Failure.OVERLOADED, refusal -> checkAgainstParser(json, refusal));
      BidRequest plain = new BidParser().plainMessage(json, json.length);
      assertThat(refused).isEqualTo(plain != null && plain.sale.equals("s") ? 1 : 0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void itTakesARunOfBidsAndLeavesAFrameThatIsNotWhole(int keyChars) {
    String text =
        "{'type':'bid','sale':'s','lot':'1','key':'" + "k".repeat(keyChars) + "','amount':7}";
    byte[] bid = text.replace('\'', '"').getBytes(UTF_8);
    ByteBuf input = Unpooled.buffer();
    var expected = new ByteArrayOutputStream();
    for (int i = 0; i < 500; i++) {
      input.writeBytes(frame(bid));
      expected.writeBytes(Messages.error(Problem.of(Failure.OVERLOADED), Fields.parse(bid)));
    }
    input.writeBytes(frame(bid), 40);
    var sent = new ByteArrayOutputStream();
    assertThat(quick.refuse(input, "s", Failure.OVERLOADED, sent::writeBytes)).isEqualTo(500);
    assertThat(sent.toByteArray()).isEqualTo(expected.toByteArray());
    assertThat(input.readableBytes()).isEqualTo(40);
  }

  @Test
  void bidsThatAreAlikeAreEachRefusedWithTheirOwnValues() {
    var random = new Random(2);
    for (int i = 0; i < 5000; i++) {
      String key = "k".repeat(1 + random.nextInt(40));
      byte[] bid =
          "{'type':'bid','key':'%s','amount':%d,'lot':'%d','sale':'s'}"
              .formatted(key, 1 + random.nextLong(1L << random.nextInt(40)), i / 7)
              .replace('\'', '"')
              .getBytes(UTF_8);
      Failure why = random.nextBoolean() ? Failure.OVERLOADED : Failure.NO_QUORUM;
      var sent = new ByteArrayOutputStream();
      quick.refuse(frame(bid), "s", why, sent::writeBytes);
      assertThat(sent.toByteArray()).isEqualTo(Messages.error(Problem.of(why), Fields.parse(bid)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 125, 126, 1024})
  void aFrameIsCutShortUntilItsLastByte(int length) {
    ByteBuf whole = frame(new byte[length]);
    for (int bytes = 1; bytes <= whole.readableBytes(); bytes++) {
      assertThat(TextFrames.isCutShort(whole.slice(0, bytes)))
          .isEqualTo(bytes < whole.readableBytes());
    }
  }

  private ByteBuf frame(byte[] text) {
    client.writeOutbound(new TextWebSocketFrame(Unpooled.wrappedBuffer(text)));
    ByteBuf pooled = client.readOutbound();
    ByteBuf frame = Unpooled.copiedBuffer(pooled);
    pooled.release();
    return frame;
  }

  private static void checkAgainstParser(byte[] json, byte[] refusal) {
    assertThat(Fields.parse(Arrays.copyOfRange(refusal, 4, refusal.length)).id("sale"))
        .isEqualTo("s");
    Fields message;
    try {
      message = Fields.parse(json);
    } catch (Problem badValue) {
      // Its sender hears of that on a retry.
      return;
    }
    assertThat(message.id("type")).isEqualTo("bid");
    assertThat(refusal).isEqualTo(Messages.error(Problem.of(Failure.OVERLOADED), message));
  }
}
