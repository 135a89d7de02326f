package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.routing.Intake;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a connection has pipelined behind the request that is being answered. A bid does not wait
 * here if it can help it. Dated later it could miss the end, and dated from now its sender could
 * hold lots open, or choose after the end whether to let it go. Only a sale's clerks may do that.
 */
final class EarlyRequests {
  sealed interface Entry {}

  /**
   * @param blocksBids whether it begins a request that no bid may overtake
   * @param hold only on the last part of a bid
   */
  record Part(HttpObject part, boolean blocksBids, Intake.@Nullable Hold hold) implements Entry {}

  /**
   * A bid, or a registration that a bid may need, which has gone ahead. Only its answer waits its
   * turn.
   */
  record Placed(HttpRequest head, CompletableFuture<FullHttpResponse> answer) implements Entry {}

  interface Commands {
    CompletableFuture<FullHttpResponse> place(HttpRequest head, ByteBuf body);
  }

  /** A read takes two, and so does a bid until it is whole. */
  private static final int FEW_ENTRIES = 32;

  /** What the heap holds for a header, however short it is. */
  private static final int LINE_BYTES = 100;

  /** The same for an entry, beyond its headers and its content. */
  private static final int ENTRY_BYTES = 300;

  private final ArrayDeque<Entry> entries = new ArrayDeque<>(1);

  /** Whether it is a read that the connection outlives. */
  static boolean isPlainRead(HttpRequest request) {
    return HttpConnection.keepsAlive(request)
        && (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD));
  }

  void add(HttpObject part, boolean blocksBids) {
    entries.add(new Part(part, blocksBids, null));
  }

  /** The requests that no bid may overtake. */
  Stream<HttpRequest> blocking() {
    return entries.stream()
        .flatMap(
            entry ->
                entry instanceof Part(HttpRequest head, boolean blocksBids, _) && blocksBids
                    ? Stream.of(head)
                    : Stream.empty());
  }

  /** Call when a request is whole, with what protects it while it waits. */
  void holdLast(Intake.@Nullable Hold hold) {
    entries.add(new Part(((Part) entries.removeLast()).part(), false, hold));
  }

  /** Whether so little waits that the socket may be read on, in case a bid is next. */
  boolean hasRoom() {
    return entries.size() < FEW_ENTRIES && bytes() < HttpConnection.SMALL_BYTES;
  }

  /** About how much heap they take. */
  int heapBytes() {
    return entries.size() * ENTRY_BYTES + bytes();
  }

  private int bytes() {
    return entries.isEmpty() ? 0 : entries.stream().mapToInt(EarlyRequests::bytes).sum();
  }

  private static int bytes(Entry entry) {
    return switch (entry) {
      case Placed placed -> bytes(placed.head());
      case Part(HttpRequest head, _, _) -> bytes(head);
      case Part(LastHttpContent last, _, _) ->
          last.content().readableBytes() + bytes(last.trailingHeaders());
      case Part(HttpContent content, _, _) -> content.content().readableBytes();
      case Part _ -> 0;
    };
  }

  static int bytes(HttpRequest head) {
    return head.uri().length() + bytes(head.headers());
  }

  private static int bytes(HttpHeaders headers) {
    return headers.entries().stream()
        .mapToInt(line -> LINE_BYTES + line.getKey().length() + line.getValue().length())
        .sum();
  }

  /**
   * Call when a bidder's command is whole. Places it if it may go ahead, and says if so.
   *
   * @param isForeign whether a write that blocks bids cannot affect this one
   */
  boolean placeLast(Commands commands, Predicate<HttpRequest> isForeign) {
    HttpRequest head = lastIfItMayGoAhead(isForeign);
    if (head == null) {
      return false;
    }
    var contents = new ArrayDeque<HttpContent>();
    while (entries.removeLast() instanceof Part(HttpContent content, _, _)) {
      contents.addFirst(content);
    }
    ByteBuf body = Unpooled.buffer(0);
    for (HttpContent content : contents) {
      body.writeBytes(content.content());
      content.release();
    }
    entries.add(new Placed(head, commands.place(head, body)));
    return true;
  }

  private @Nullable HttpRequest lastIfItMayGoAhead(Predicate<HttpRequest> isForeign) {
    HttpRequest last = null;
    boolean blocked = false;
    long bodyBytes = 0;
    for (Entry entry : entries) {
      if (entry instanceof Placed placed) {
        if (!HttpConnection.keepsAlive(placed.head())) {
          return null;
        }
      } else if (entry instanceof Part(HttpObject part, boolean blocksBids, _)) {
        if (part.decoderResult().isFailure()) {
          return null;
        }
        if (part instanceof HttpRequest request) {
          if (blocked) {
            return null;
          }
          last = request;
          blocked = blocksBids && !isForeign.test(request);
          bodyBytes = 0;
        } else if (part instanceof HttpContent content) {
          bodyBytes += content.content().readableBytes();
        }
      }
    }
    return bodyBytes <= HttpConnection.SMALL_BYTES ? last : null;
  }

  static boolean isBid(Entry entry) {
    return entry instanceof Placed
        || (entry instanceof Part(HttpRequest head, _, _) && Api.isBid(head));
  }

  boolean hasPlaced() {
    return entries.stream().anyMatch(Placed.class::isInstance);
  }

  long countBids() {
    return entries.stream().filter(EarlyRequests::isBid).count();
  }

  int size() {
    return entries.size();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  Entry remove() {
    return entries.remove();
  }

  void clear() {
    for (Entry entry : entries) {
      switch (entry) {
        case Part(HttpObject part, _, var hold) -> {
          ReferenceCountUtil.release(part);
          if (hold != null) {
            hold.release();
          }
        }
        case Placed placed -> {
          var _ = placed.answer().thenAccept(FullHttpResponse::release);
        }
      }
    }
    entries.clear();
  }
}
