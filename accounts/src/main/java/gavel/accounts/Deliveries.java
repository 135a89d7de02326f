package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.accounts.Books.Delivery;
import gavel.accounts.Books.Verdict;
import gavel.accounts.HttpPort.Request;
import gavel.ports.SettlementSink.BooksRead;
import gavel.ports.SettlementSink.Position;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and answers the ledgers' webhooks. */
final class Deliveries {
  static final int OTHER_CLUSTER = 409;
  static final int FENCED = 412;
  static final int BODY_DIFFERS = 422;
  static final int BOOKS_LOST = 424;

  /** The {@code webhook-id} with which a recovered shard raises its fence. */
  static final String FENCE_ID = "fence";

  /** The one with which an owner asks whether the books still have what they confirmed. */
  static final String CHECK_ID = "check";

  private static final Logger LOG = LoggerFactory.getLogger(Deliveries.class);

  private final Signatures signatures;
  private final Bookkeeper bookkeeper;

  Deliveries(Signatures signatures, Bookkeeper bookkeeper) {
    this.signatures = signatures;
    this.bookkeeper = bookkeeper;
  }

  /** A request whose signatures are good. */
  private record Signed(String id, String body, Fence fence, String cluster) {}

  Map<String, Object> receive(Request received) {
    Signed request = read(received);
    Charge charge = parse(request.body);
    if (!charge.id().equals(request.id)) {
      throw invalid("the body's id is not the " + Signatures.ID);
    }
    List<Position> after =
        received.headers().getAll(Runs.HEADER).stream()
            .map(Runs::parse)
            .filter(Objects::nonNull)
            .toList();
    requirePassed(request, after);
    if (await(bookkeeper.book(request.cluster, new Delivery(charge, request.body, request.fence)))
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

  Map<String, Object> put(Request received) {
    Signed request = read(received);
    switch (request.id) {
      case FENCE_ID -> fence(request);
      case CHECK_ID -> check(request);
      default ->
          throw invalid(
              "the %s of a PUT must be %s or %s".formatted(Signatures.ID, FENCE_ID, CHECK_ID));
    }
    return Map.of("id", request.id);
  }

  /** Returns the address of the served cluster's ledger that has announced itself. */
  String hear(Request received) {
    String ledger = received.header(Announcer.HEADER);
    verify(Announcer.ID, received, Announcer.SIGNATURE, ledger);
    received.trust().run();
    String[] clusterAndAddress = ledger.split(" ", 2);
    if (clusterAndAddress.length < 2) {
      throw invalid(Announcer.HEADER + " must be a cluster's id and an address");
    }
    await(bookkeeper.hear(clusterAndAddress[0]));
    return clusterAndAddress[1];
  }

  private void check(Signed request) {
    requirePassed(request, List.of(AccountsJson.MAPPER.readValue(request.body, Position[].class)));
  }

  private void requirePassed(Signed request, List<Position> positions) {
    if (!positions.isEmpty()
        && await(bookkeeper.check(request.cluster, positions)) == Verdict.LOST) {
      throw new Refused(BOOKS_LOST, "books_lost", "the books lack what they once confirmed");
    }
  }

  private void fence(Signed request) {
    BooksRead read = AccountsJson.MAPPER.readValue(request.body, BooksRead.class);
    if (await(bookkeeper.fence(request.cluster, request.fence, read)) == Verdict.GROWN) {
      throw new Refused(BODY_DIFFERS, "books_grown", "earlier owners have booked more than that");
    }
  }

  private static Verdict await(CompletableFuture<Verdict> coming) {
    Verdict verdict;
    try {
      verdict = coming.join();
    } catch (CompletionException e) {
      throw new Refused(503, "unavailable", "the books cannot be written just now; try again");
    }
    if (verdict == Verdict.OTHER_CLUSTER) {
      throw new Refused(OTHER_CLUSTER, "other_cluster", "these books serve another cluster");
    }
    if (verdict == Verdict.FENCED) {
      throw new Refused(FENCED, "fenced", "a higher token has been seen for this shard");
    }
    return verdict;
  }

  private Signed read(Request received) {
    String body = new String(received.body(), UTF_8);
    String fenceText = received.header(Fence.HEADER);
    verify(received, Signatures.OF_BODY, body);
    verify(received, Signatures.OF_FENCE, fenceText);
    String cluster = received.header(ServedCluster.HEADER);
    if (!cluster.isEmpty()) {
      verify(received, Signatures.OF_CLUSTER, cluster);
    }
    received.trust().run();

    Fence fence = Fence.parse(fenceText);
    if (fence == null) {
      throw invalid(Fence.HEADER + " must be like 'shard=3, token=7'");
    }
    return new Signed(received.header(Signatures.ID), body, fence, cluster);
  }

  private void verify(Request received, String name, String payload) {
    verify(received.header(Signatures.ID), received, name, payload);
  }

  private void verify(String id, Request received, String name, String payload) {
    String fault =
        signatures.fault(id, received.header(Signatures.TIMESTAMP), received.header(name), payload);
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

  private static Refused invalid(String detail) {
    return new Refused(400, "invalid", detail);
  }
}
