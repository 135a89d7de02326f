package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import gavel.accounts.Books.Delivery;
import gavel.accounts.Books.Verdict;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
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

  Map<String, Object> receive(HttpExchange exchange) throws IOException {
    Delivery delivery = read(exchange);
    String id = delivery.charge().id();
    Verdict verdict;
    try {
      verdict = bookkeeper.book(delivery).join();
    } catch (CompletionException e) {
      throw new Refused(503, "unavailable", "the books cannot be written just now; try again");
    }
    return switch (verdict) {
      case BOOKED, ALREADY_BOOKED -> Map.of("id", id);
      case FENCED ->
          throw new Refused(FENCED, "fenced", "a higher token has been seen for this shard");
      case BODY_DIFFERS -> {
        LOG.atError()
            .addKeyValue("id", id)
            .addKeyValue("sale", delivery.charge().sale())
            .log("ALARM: a settlement differs from the one booked under its id");
        throw new Refused(BODY_DIFFERS, "body_differs", id + " is booked with a different body");
      }
    };
  }

  private Delivery read(HttpExchange exchange) throws IOException {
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
    Charge charge = parse(body);
    if (!charge.id().equals(header(headers, Signatures.ID))) {
      throw invalid("the body's id is not the " + Signatures.ID);
    }
    return new Delivery(charge, body, fence);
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
