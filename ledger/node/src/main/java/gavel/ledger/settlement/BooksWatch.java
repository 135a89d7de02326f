package gavel.ledger.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.settlement.DeliveryHolds;
import gavel.auction.settlement.SettlementCommands;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.ports.SettlementSink.Position;
import gavel.protocol.auction.BooksPosition;
import gavel.protocol.auction.OwnerCommand.HouseReceiver;
import gavel.protocol.auction.Settlement;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices when a bundled receiver, the cluster's or a house's, loses what it has confirmed. The
 * entry that settles a lot also logs where the books stood, and the owner keeps asking whether they
 * have passed through there. Other receivers give no position, so their losses go unnoticed.
 */
public final class BooksWatch {
  /** Begins the trouble that a shard reports meanwhile. */
  public static final String LOST =
      "the receiver's books were emptied or put back, and lack settled lots until 'gavel resend' is run";

  private static final Logger LOG = LoggerFactory.getLogger(BooksWatch.class);

  private final DeliveryHolds deliveryHolds;
  private final Loop loop;
  private final HouseReceiver receiver;
  private final LongSupplier wallTime;

  /** By run, the most bookings in an answer that has yet to be logged. */
  private final Map<Long, Long> reached = new TreeMap<>();

  private List<BooksPosition> passed = List.of();
  private boolean lost;
  private long restsUntil = Long.MIN_VALUE;

  BooksWatch(
      DeliveryHolds deliveryHolds, Loop loop, HouseReceiver receiver, LongSupplier wallTime) {
    this.deliveryHolds = deliveryHolds;
    this.loop = loop;
    this.receiver = receiver;
    this.wallTime = wallTime;
  }

  /** Takes a call's outcome to the loop, and notes where a confirmation left the books. */
  Consumer<Outcome> hearing(SettlementSink accounts, Consumer<Outcome> then) {
    return outcome -> {
      Position position = outcome == Outcome.BOOKED ? accounts.position() : null;
      loop.execute(
          () -> {
            reached(position);
            then.accept(outcome);
          });
    };
  }

  boolean hasNews() {
    return !reached.isEmpty();
  }

  private void reached(@Nullable Position position) {
    if (position != null && position.bookings() > 0 && deliveryHolds.holdsDisputedCharges()) {
      reached.merge(position.run(), position.bookings(), Math::max);
    }
  }

  /** The command that records these deliveries, with what has been learnt of the books. */
  ByteString settled(List<Long> sequences) {
    List<BooksPosition> positions =
        reached.entrySet().stream()
            .map(it -> BooksPosition.newBuilder().setRun(it.getKey()).setBookings(it.getValue()))
            .map(BooksPosition.Builder::build)
            .toList();
    ByteString command = SettlementCommands.settled(receiver, sequences, positions, passed);
    reached.clear();
    passed = List.of();
    return command;
  }

  /** It lasts until a check passes, as one does once a resend has replaced the positions. */
  String loss() {
    String option = receiver.getHouse().isEmpty() ? "" : " with --house " + receiver.getHouse();
    return lost ? LOST + option : "";
  }

  List<Position> presumedBy(Settlement pending) {
    return forSink(deliveryHolds.presumedBy(pending, receiver));
  }

  void drive(int shard, long fencingToken, Supplier<SettlementSink> sink) {
    if (loop.millis() < restsUntil) {
      return;
    }
    SettlementSink accounts = sink.get();
    List<BooksPosition> asked = deliveryHolds.booksPositions(receiver);
    // Books from before an upgrade, or from another URL, are watched from where they stand now.
    boolean lacksFirst =
        asked.isEmpty()
            && deliveryHolds.holdsDisputedCharges()
            && deliveryHolds.mayHaveSettled(receiver);
    if (receiver.getHouse().isEmpty() || lacksFirst) {
      accounts.announce(wallTime.getAsLong());
    }
    if (asked.isEmpty() && !(lacksFirst && accounts.isBundled())) {
      answered(asked, Outcome.BOOKED);
      return;
    }
    restsUntil = Long.MAX_VALUE;
    accounts.check(
        shard,
        fencingToken,
        wallTime.getAsLong(),
        forSink(asked),
        asked.isEmpty()
            ? hearing(accounts, _ -> answered(asked, Outcome.BOOKED))
            : outcome -> loop.execute(() -> answered(asked, outcome)));
  }

  private static List<Position> forSink(List<BooksPosition> positions) {
    return positions.stream().map(it -> new Position(it.getRun(), it.getBookings())).toList();
  }

  private void answered(List<BooksPosition> asked, Outcome outcome) {
    restsUntil = loop.millis() + Deadlines.BOOKS_POLL;
    if (outcome == Outcome.BOOKED) {
      lost = false;
      // They lie on one history, so the furthest stands for all of them.
      var furthestFirst = Comparator.comparingLong(BooksPosition::getBookings).reversed();
      passed = asked.stream().sorted(furthestFirst).skip(1).toList();
    } else if (outcome == Outcome.CONFLICT && !lost) {
      lost = true;
      LOG.error(loss());
    }
  }
}
