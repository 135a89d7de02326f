package gavel.gateway.broadcaster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.Utf8FrameValidator;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameReaderTest {
  private static final int MOST_BYTES = 400;

  /** The first two are from RFC 6455, section 5.7. */
  @ParameterizedTest
  @CsvSource({
    "818537fa213d7f9f4d5158, text 48656c6c6f",
    "8a8537fa213d7f9f4d5158, pong 48656c6c6f",
    "01810000000048 898000000000 80810000000069, ping ;text 4869",
    "018100000000c3 808100000000a9, text c3a9",
    "81fe019100000000, refused 1009",
    "81ff000000010000000000000000, refused 1009",
    "81ffffffffffffffffff00000000, refused 1002",
    "810148, refused 1002",
    "c18000000000, refused 1002",
    "838000000000, refused 1002",
    "808000000000, refused 1002",
    "018000000000 818000000000, refused 1002",
    "098000000000, refused 1002",
    "89fe007e00000000, refused 1002",
    "828000000000, refused 1003",
    "818100000000ff, refused 1007",
    "818300000000eda080, refused 1007",
  })
  void readsOrRefuses(String hex, String expected) {
    byte[] input = HexFormat.of().parseHex(hex.replace(" ", ""));
    assertThat(String.join(";", read(input, new Random(1)))).isEqualTo(expected);
  }

  @Test
  void takesWhatNettyTakesHoweverTheInputIsSplitOrDamaged() {
    int refused = 0;
    int taken = 0;
    for (int seed = 0; seed < 5_000; seed++) {
      var random = new Random(seed);
      byte[] input = conversation(random);
      if (random.nextBoolean()) {
        input[random.nextInt(Math.min(input.length, 40))] ^= (byte) (1 << random.nextInt(8));
      }
      List<String> own = new ArrayList<>(read(input, random));
      refused += own.removeIf(each -> each.startsWith("refused")) ? 1 : 0;
      taken += own.size();
      assertThat(own).as("seed %d", seed).isEqualTo(readByNetty(input));
    }
    assertThat(refused).isGreaterThan(500);
    assertThat(taken).isGreaterThan(5_000);
  }

  /** Texts, some too long and some in fragments, with control frames among them. */
  private static byte[] conversation(Random random) {
    var out = new ByteArrayOutputStream();
    for (int messages = 1 + random.nextInt(4); messages > 0; messages--) {
      byte[] text = "a€".repeat(random.nextInt(random.nextBoolean() ? 4 : 110)).getBytes(UTF_8);
      int kind = 1;
      for (int from = 0, to = -1; to < text.length; from = to, kind = 0) {
        to = random.nextBoolean() ? text.length : random.nextInt(from, text.length + 1);
        frame(out, (to == text.length ? 0x80 : 0) | kind, Arrays.copyOfRange(text, from, to));
        if (random.nextInt(4) == 0) {
          frame(out, 0x89 + random.nextInt(2), new byte[random.nextInt(4)]);
        }
      }
    }
    return out.toByteArray();
  }

  private static void frame(ByteArrayOutputStream out, int first, byte[] payload) {
    out.write(first);
    out.write(0x80 | Math.min(payload.length, 126));
    if (payload.length >= 126) {
      out.writeBytes(ByteBuffer.allocate(2).putShort((short) payload.length).array());
    }
    byte[] mask = {1, -2, 3, (byte) out.size()};
    out.writeBytes(mask);
    for (int i = 0; i < payload.length; i++) {
      out.write(payload[i] ^ mask[i % 4]);
    }
  }

  private static List<String> read(byte[] input, Random random) {
    var reader = new FrameReader(MOST_BYTES);
    var heard = new Heard();
    try {
      for (int at = 0, came = 0; came < input.length; ) {
        came = random.nextInt(came, input.length) + 1;
        byte[] soFar = Arrays.copyOf(input, came);
        for (int end; !heard.closed && (end = reader.read(soFar, at, heard)) > at; ) {
          at = end;
        }
      }
    } catch (CorruptedWebSocketFrameException e) {
      heard.all.add("refused " + e.closeStatus().code());
    }
    return heard.all;
  }

  /** The messages before the first that is bad, binary or a close. */
  private static List<String> readByNetty(byte[] input) {
    var config =
        WebSocketDecoderConfig.newBuilder()
            .maxFramePayloadLength(MOST_BYTES)
            .closeOnProtocolViolation(false);
    var netty =
        new EmbeddedChannel(
            new WebSocket13FrameDecoder(config.build()),
            new WebSocketFrameAggregator(MOST_BYTES),
            new Utf8FrameValidator(false));
    var heard = new Heard();
    try {
      for (int i = 0; i < input.length; i++) {
        netty.writeInbound(Unpooled.copiedBuffer(input, i, 1));
        if (netty.readInbound() instanceof WebSocketFrame frame) {
          byte[] payload = ByteBufUtil.getBytes(frame.content());
          frame.release();
          switch (frame) {
            case TextWebSocketFrame _ -> heard.text(payload);
            case PingWebSocketFrame _ -> heard.ping(payload);
            case PongWebSocketFrame _ -> heard.pong(payload);
            default -> {
              return heard.all;
            }
          }
        }
      }
    } catch (DecoderException _) {
      // What came before it counts.
    }
    return heard.all;
  }

  private static final class Heard implements FrameReader.Messages {
    final List<String> all = new ArrayList<>();
    boolean closed;

    @Override
    public void frameRead(int bytes) {}

    @Override
    public void text(byte[] utf8) {
      all.add("text " + HexFormat.of().formatHex(utf8));
    }

    @Override
    public void ping(byte[] payload) {
      all.add("ping " + HexFormat.of().formatHex(payload));
    }

    @Override
    public void pong(byte[] payload) {
      all.add("pong " + HexFormat.of().formatHex(payload));
    }

    @Override
    public void closeAsked() {
      closed = true;
    }
  }
}
