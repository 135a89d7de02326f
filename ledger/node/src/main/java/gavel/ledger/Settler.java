package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.Settlement;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers an owner's pending settlements until the receiver books them, then logs that. */
final class Settler {
  private static final Logger LOG = LoggerFactory.getLogger(Settler.class);

  private final AuctionMachine auction;
  private final Replica replica;
  private final Services services;
  private final DeliveryWindow window;
  private final BooksCheck booksCheck;
  private final Troubles troubles = new Troubles();
  private List<Long> booked = new ArrayList<>();
  private boolean confirming;
  private boolean logging;

  Settler(AuctionMachine auction, Replica replica, Services services) {
    this.auction = auction;
    this.replica = replica;
    this.services = services;
    window = new DeliveryWindow(auction::pendingSettlements, auction::awaitsItsSettlement);
    booksCheck = new BooksCheck(auction, services, this::wallTime);
  }

  void created() {
    window.created();
  }

  void reconciled() {
    window.logged(List.of());
    replica.wake();
  }

  void drive(Owner owner) {
    booksCheck.drive(owner);
    if (!booked.isEmpty() && !logging) {
      List<Long> sequences = booked;
      booked = new ArrayList<>();
      logging = true;
      owner.enqueue(
          AuctionMachine.settled(sequences),
          (_, _) -> {
            logging = false;
            window.logged(sequences);
          });
    }
    // While the books are awaited they must not change, or they would seem to be incomplete.
    if (!confirming && !auction.awaitsBooks() && window.hasWork(services.loop().millis())) {
      // An owner that has been replaced, and does not know it yet, fails this read.
      confirming = true;
      owner.read(
          () -> ByteString.EMPTY,
          (status, _) -> {
            confirming = false;
            if (status == Status.OK) {
              long time = wallTime();
              window.take().forEach(settlement -> deliver(settlement, owner.token(), time));
            }
          });
    }
  }

  /** Why settlements are not being booked, or "". */
  String trouble() {
    return auction.awaitsBooks()
        ? booksCheck.trouble()
        : troubles.describe(auction::isDelivered, services.accounts().lastFailure());
  }

  /** The shard's own time may stay ahead of every clock for hours, so it only breaks a tie. */
  private long wallTime() {
    List<String> voters = replica.raft().membership().getVotersList();
    return services.wallClocks().median(voters, replica.clock().now());
  }

  private void deliver(Settlement settlement, long token, long time) {
    services
        .accounts()
        .deliver(
            replica.shard(),
            token,
            time,
            settlement.toByteString(),
            outcome -> services.loop().execute(() -> delivered(settlement, outcome)));
  }

  private void delivered(Settlement settlement, Outcome answer) {
    // A receiver that still has it has it under the sequence that was lost.
    boolean kept = answer == Outcome.CONFLICT && settlement.getSequenceLost();
    Outcome outcome = kept ? Outcome.BOOKED : answer;
    long sequence = settlement.getSequence();
    long now = services.loop().millis();
    if (troubles.note(settlement, outcome) && outcome == Outcome.FENCED) {
      LOG.atWarn()
          .addKeyValue("shard", replica.shard())
          .log("the receiver has seen a higher token for this shard, and takes nothing from it");
    }
    switch (outcome) {
      case BOOKED -> {
        booked.add(sequence);
        window.booked(sequence);
      }
      case CONFLICT -> {
        LOG.atError()
            .addKeyValue("settlement", settlement.getId())
            .log("the receiver has booked this id with a different body");
        window.conflicted(sequence, now);
      }
      case FENCED, FAILED -> window.failed(sequence, now);
    }
    replica.wake();
  }
}
