package gavel.ledger.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.settlement.Clearance;
import gavel.auction.settlement.SettlementCommands;
import gavel.ledger.Services;
import gavel.ledger.replication.Replica;
import gavel.ledger.requests.Owner;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.Settlement;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers an owner's pending settlements until the receiver books them, then logs that. */
public final class Settler {
  private static final Logger LOG = LoggerFactory.getLogger(Settler.class);

  private final AuctionMachine auction;
  private final Replica replica;
  private final Services services;
  private final DeliveryWindow window;
  private final BooksCheck booksCheck;
  private final Clearance clearance;
  private final BooksWatch books;
  private final FenceProbe fenceProbe;
  private final Troubles troubles = new Troubles();
  private List<Long> booked = new ArrayList<>();
  private boolean confirming;
  private boolean logging;

  private long disputesEnded;

  public Settler(AuctionMachine auction, Replica replica, Services services) {
    this.auction = auction;
    this.replica = replica;
    this.services = services;
    clearance = auction.clearance();
    window = new DeliveryWindow(auction::pendingSettlements, clearance::mustWait);
    books = new BooksWatch(clearance, services, this::wallTime);
    booksCheck = new BooksCheck(auction, services, this::wallTime, books);
    fenceProbe = new FenceProbe(clearance, services, this::wallTime);
  }

  public void created() {
    window.created();
  }

  public void reconciled() {
    window.logged(List.of());
    replica.wake();
  }

  public void drive(Owner owner) {
    booksCheck.drive(owner);
    books.drive(owner);
    fenceProbe.drive(owner);
    if (disputesEnded != clearance.disputesEnded()) {
      disputesEnded = clearance.disputesEnded();
      reconciled();
    }
    if ((!booked.isEmpty() || books.hasNews()) && !logging) {
      List<Long> sequences = booked;
      booked = new ArrayList<>();
      logging = true;
      owner.enqueue(
          books.settled(sequences),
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
              window.take().forEach(settlement -> deliver(owner, settlement, time));
            }
          });
    }
  }

  /** Why settlements are not being booked, or "". */
  public String trouble() {
    if (auction.awaitsBooks()) {
      return booksCheck.trouble();
    }
    String pending = troubles.describe(auction::isDelivered, services.accounts().lastFailure());
    return books.areLost() ? BooksWatch.LOST + (pending.isEmpty() ? "" : "; " + pending) : pending;
  }

  /** The shard's own time may stay ahead of every clock for hours, so it only breaks a tie. */
  private long wallTime() {
    List<String> voters = replica.raft().membership().getVotersList();
    return services.wallClocks().median(voters, replica.clock().now());
  }

  private void deliver(Owner owner, Settlement settlement, long time) {
    services
        .accounts()
        .deliver(
            replica.shard(),
            owner.fencingToken(),
            time,
            settlement.toByteString(),
            BooksWatch.forSink(clearance.presumedBy(settlement)),
            books.hearing(outcome -> delivered(owner, settlement, outcome)));
  }

  private void delivered(Owner owner, Settlement settlement, Outcome outcome) {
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
        if (clearance.isUndisputed(settlement)) {
          owner.enqueue(SettlementCommands.refused(sequence), (_, _) -> {});
        }
      }
      case FENCED, FAILED -> window.failed(sequence, now);
    }
    replica.wake();
  }
}
