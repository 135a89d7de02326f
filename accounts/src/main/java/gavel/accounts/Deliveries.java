package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import gavel.accounts.Books.Delivery;
import gavel.accounts.Books.Verdict;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and answers the ledgers' webhooks. */
final class Deliveries {
  static final int FENCED = 412;
  static final int BODY_DIFFERS = 422;

  private static final Logger LOG = LoggerFactory.getLogger(Deliveries.class);
  private static final int MAX_BODY_BYTES = 16 << 10;

  private final Signatures signatures;
  private final Bookkeeper bookkeeper;

  Deliveries(Signatures signatures, Bookkeeper bookkeeper) {
    this.signatures = signatures;
    this.bookkeeper = bookkeeper;
  }

  /** A request whose signatures are good. */
  private record Signed(String id, String body, Fence fence) {}

  Map<String, Object> receive(HttpExchange exchange) throws IOException {
    Signed request = read(exchange);
    Charge charge = parse(request.body);
    if (!charge.id().equals(request.id)) {
      throw invalid("the body's id is not the " + Signatures.ID);
    }
    if (await(bookkeeper.book(new Delivery(charge, request.body, request.fence)))
        == Verdict.BODY_DIFFERS) {
      LOG.atError()
          .addKeyValue("id", request.id)
          .addKeyValue("sale", charge.sale())
          .log("ALARM: a settlement differs from the one booked under its id");
      throw new Refused(
          BODY_DIFFERS, "body_differs", request.id + " is booked with a different body");
    }
    return Map.of("id", request.id);
  }

  Map<String, Object> fence(HttpExchange exchange) throws IOException {
    Signed request = read(exchange);
    if (!request.id.equals(BooksRead.ID)) {
      throw invalid("the " + Signatures.ID + " of a PUT must be " + BooksRead.ID);
    }
    BooksRead read = Json.MAPPER.readValue(request.body, BooksRead.class);
    if (await(bookkeeper.fence(request.fence, read)) == Verdict.GROWN) {
      throw new Refused(BODY_DIFFERS, "books_grown", "earlier owners have booked more than that");
    }
    return Map.of("id", request.id);
  }

  private static Verdict await(CompletableFuture<Verdict> coming) {
    Verdict verdict;
    try {
      verdict = coming.join();
    } catch (CompletionException e) {
      throw new Refused(503, "unavailable", "the books cannot be written just now; try again");
    }
    if (verdict == Verdict.FENCED) {
      throw new Refused(FENCED, "fenced", "a higher token has been seen for this shard");
    }
    return verdict;
  }

  private Signed read(HttpExchange exchange) throws IOException {
    byte[] bytes = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (bytes.length > MAX_BODY_BYTES) {
      throw new Refused(413, "too_large", "a body may have " + MAX_BODY_BYTES + " bytes");
    }
    Headers headers = exchange.getRequestHeaders();
    String body = new String(bytes, UTF_8);
    String fenceText = header(headers, Fence.HEADER);
    verify(headers, Signatures.OF_BODY, body);
    verify(headers, Signatures.OF_FENCE, fenceText);

    Fence fence = Fence.parse(fenceText);
    if (fence == null) {
      throw invalid(Fence.HEADER + " must be like 'shard=3, token=7'");
    }
    return new Signed(header(headers, Signatures.ID), body, fence);
  }

  private void verify(Headers headers, String name, String payload) {
    String fault =
        signatures.fault(
            header(headers, Signatures.ID),
            header(headers, Signatures.TIMESTAMP),
            header(headers, name),
            payload);
    if (fault != null) {
      throw new Refused(401, "bad_signature", name + ": " + fault);
    }
  }

  private static Charge parse(String body) {
    try {
      return Charge.parse(body);
    } catch (IllegalArgumentException e) {
      throw invalid("the body is not a settlement: " + e.getMessage());
    }
  }

  private static String header(Headers headers, String name) {
    return Objects.requireNonNullElse(headers.getFirst(name), "");
  }

  private static Refused invalid(String detail) {
    return new Refused(400, "invalid", detail);
  }
}
