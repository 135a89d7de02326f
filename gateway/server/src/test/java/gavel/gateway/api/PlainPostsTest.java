package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.BidRequest;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Mutations;
import gavel.transport.HttpHeads;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainPostsTest {
  private static final Tokens TOKENS =
      new Tokens(List.of("a secret of more than thirty-two bytes"));
  private static final String TOKEN = TOKENS.issue("h", "ann", Role.BIDDER, Duration.ofHours(1));

  private static final String START = "POST /v1/sales/s/lots/.1/bids HTTP/1.1\r\n";
  private static final String END = "content-length: 13\r\n\r\n{\"amount\":20}";
  private static final String NEEDED = "Authorization: Bearer t\r\nIdempotency-Key: k\r\n";

  private static final List<String> WORDS =
      List.of(
          "\r\nTransfer-Encoding: chunked",
          "\r\nContent-Length: 13",
          "\r\nConnection: close",
          "\r\nConnection: Keep-Alive",
          "\r\nExpect: 100-continue",
          "\r\nIdempotency-Key: other",
          "\r\nAccept: */*; Edition=9",
          "\r\nEDITION: 0",
          "\r\nMax-Total: 0",
          "\r\nmade-ago: 5",
          "\r\n folded",
          "\r\n",
          "\r\nx: y".repeat(97),
          "; made-at=4",
          "; q=1",
          "s".repeat(127),
          "k".repeat(254));

  private final PlainPosts posts = new PlainPosts();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "Host: x:1\r\nConnection: keep-alive\r\naccept: application/json; edition=3; max-total=9\r\n",
        "Made-At: 1900000000000\r\nMade-Ago:12\r\nEdition: 1\r\nUser-Agent: a \"b\" \\ (c; d)\r\n"
      })
  void itReadsWhatNettyAndTheRouteWouldOrGivesUp(String headers) {
    var random = new Random(1);
    int read = 0;
    for (int i = 0; i < 40_000; i++) {
      byte[] request = Mutations.of(START + NEEDED + headers + END, WORDS, random);
      if (read(request, request.length) == PlainPosts.Found.BID) {
        read++;
        assertThat(Mutations.said(posts.bid()))
            .as(() -> new String(request, ISO_8859_1))
            .isEqualTo(Mutations.said(general(request, posts.token(""))));
      }
    }
    // A quarter are left as they were.
    assertThat(read).isBetween(10_500, 25_000);
  }

  @Test
  void onlyAWholeHeadIsAPartOfABid() {
    byte[] request = (START + NEEDED + END).getBytes(ISO_8859_1);
    for (int length = request.length - 1; length >= 0; length--) {
      assertThat(read(request, request.length)).isEqualTo(PlainPosts.Found.BID);
      assertThat(read(request, length))
          .isEqualTo(
              length >= request.length - 13 ? PlainPosts.Found.PART : PlainPosts.Found.OTHER);
    }
  }

  @Test
  void aHeadMayEndAnywhereInTheLongestRequest() {
    for (int pad = PlainPosts.MOST_BYTES - 200; pad < PlainPosts.MOST_BYTES; pad++) {
      byte[] request =
          (START + "x: " + "y".repeat(pad) + "\r\n" + NEEDED + END).getBytes(ISO_8859_1);
      assertThat(read(request, Math.min(request.length, PlainPosts.MOST_BYTES)))
          .isEqualTo(
              request.length <= PlainPosts.MOST_BYTES
                  ? PlainPosts.Found.BID
                  : PlainPosts.Found.OTHER);
    }
  }

  private PlainPosts.Found read(byte[] request, int length) {
    System.arraycopy(request, 0, posts.bytes, 0, length);
    return posts.read(length);
  }

  /** It must be one whole request, after which the connection is kept. */
  private static BidRequest general(byte[] bytes, String token) {
    var codec = new EmbeddedChannel(new HttpServerCodec(HttpHeads.limits()));
    codec.writeInbound(Unpooled.wrappedBuffer(bytes));
    HttpRequest head = codec.readInbound();
    LastHttpContent body = codec.readInbound();
    assertThat(head.decoderResult().isSuccess() && body.decoderResult().isSuccess()).isTrue();
    assertThat(codec.inboundMessages()).isEmpty();
    assertThat(Api.isBid(head) && HttpUtil.isKeepAlive(head)).isTrue();
    assertThat(HttpUtil.is100ContinueExpected(head)).isFalse();
    assertThat(Tokens.bearer(head.headers().get("authorization"))).isEqualTo(token);
    head.headers().set("authorization", "Bearer " + TOKEN);
    return LotRoutes.readBid(new Request(head, ByteBufUtil.getBytes(body.content()), TOKENS));
  }
}
