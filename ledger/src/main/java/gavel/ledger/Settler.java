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

/**
 * Delivers an owner's pending settlements until the receiver books them, then logs that. It works
 * through them in passes, so one that the receiver will not take holds up none of the others.
 */
final class Settler {
  private static final Logger LOG = LoggerFactory.getLogger(Settler.class);
  private static final int WINDOW = 256;
  private static final long MIN_BACKOFF_MILLIS = 100;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final long CONFLICT_RETRY_MILLIS = 60_000;

  private final AuctionMachine auction;
  private final Replica replica;
  private final Services services;
  private List<Long> booked = new ArrayList<>();

  /** This pass has started on everything up to this sequence number. */
  private long reached;

  private boolean mayBeMore = true;
  private boolean confirming;
  private int delivering;
  private boolean logging;
  private long firstFailed = Long.MAX_VALUE;
  private long retryAt = Long.MAX_VALUE;
  private long backoff;
  private long quietUntil = Long.MIN_VALUE;

  Settler(AuctionMachine auction, Replica replica, Services services) {
    this.auction = auction;
    this.replica = replica;
    this.services = services;
  }

  void created() {
    mayBeMore = true;
  }

  void drive(Owner owner) {
    if (!booked.isEmpty() && !logging) {
      logging = true;
      owner.enqueue(AuctionMachine.settled(booked), (_, _) -> logging = false);
      booked = new ArrayList<>();
    }
    long now = services.loop().millis();
    if (now >= retryAt && !mayBeMore && delivering == 0 && !logging) {
      reached = firstFailed - 1;
      firstFailed = Long.MAX_VALUE;
      retryAt = Long.MAX_VALUE;
      mayBeMore = true;
    }
    if (mayBeMore && !confirming && delivering <= WINDOW / 2 && now >= quietUntil) {
      // An owner that has been replaced, and does not know it yet, fails this read.
      confirming = true;
      owner.read(
          () -> ByteString.EMPTY,
          (status, _) -> {
            confirming = false;
            if (status == Status.OK) {
              deliverMore(owner.token());
            }
          });
    }
  }

  private void deliverMore(long token) {
    int room = WINDOW - delivering;
    List<Settlement> pending = auction.pendingSettlements(reached, room);
    mayBeMore = pending.size() == room;
    for (Settlement settlement : pending) {
      reached = settlement.getSequence();
      delivering++;
      services
          .accounts()
          .deliver(
              replica.shard(),
              token,
              replica.clock().now(),
              settlement.toByteString(),
              outcome -> services.loop().execute(() -> delivered(settlement, outcome)));
    }
  }

  private void delivered(Settlement settlement, Outcome outcome) {
    delivering--;
    long now = services.loop().millis();
    switch (outcome) {
      case BOOKED -> {
        booked.add(settlement.getSequence());
        backoff = 0;
      }
      case CONFLICT -> {
        LOG.atError()
            .addKeyValue("settlement", settlement.getId())
            .log("the receiver has booked this id with a different body");
        retry(settlement, now + CONFLICT_RETRY_MILLIS);
      }
      case FENCED, FAILED -> {
        if (now >= quietUntil) {
          backoff = Math.clamp(2 * backoff, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
          quietUntil = now + backoff;
        }
        retry(settlement, quietUntil);
      }
    }
    replica.wake();
  }

  private void retry(Settlement settlement, long at) {
    firstFailed = Math.min(firstFailed, settlement.getSequence());
    retryAt = Math.min(retryAt, at);
  }
}
