package gavel.ledger;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.ports.Loop;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Bids that came after an end which may yet move. They are logged again once that is known, or else
 * told to try again. That must come from here: a gateway that gave up on a bid would report it as
 * turned away, and so a late bid could move the end.
 */
final class Undecided {
  private static final int MAX_BIDS = 50_000;

  /** Longer than an owner waits for a lost gateway, and shorter than a gateway waits for a bid. */
  private static final long LONGEST_MILLIS = 1800;

  private record Held(Backlog.Waiting bid, ByteString tryAgain) {
    void giveUp() {
      bid.answer().give(Status.OK, tryAgain);
    }
  }

  private final AuctionMachine auction;
  private final Loop loop;
  private final List<Held> held = new ArrayList<>();
  private long until;
  private long gaps;
  private long expiredAt;

  Undecided(AuctionMachine auction, Loop loop) {
    this.auction = auction;
    this.loop = loop;
    expiredAt = loop.millis();
  }

  void add(Backlog.Waiting bid, ByteString result) {
    if (held.isEmpty()) {
      until = Math.max(auction.nextDeadline(), auction.heard() + 1);
      gaps = auction.gaps();
    }
    if (held.size() < MAX_BIDS) {
      held.add(new Held(bid, result));
    } else {
      new Held(bid, result).giveUp();
    }
  }

  /** Queues the bids again if an end has become final, or time has been given back. */
  void release(Backlog backlog) {
    if (!held.isEmpty() && (auction.heard() >= until || auction.gaps() != gaps)) {
      held.forEach(each -> backlog.offer(each.bid.command(), each.bid.readAt(), each.bid.answer()));
      held.clear();
    }
  }

  /** Call on each turn. */
  void expire() {
    long now = loop.millis();
    if (!held.isEmpty() && now - expiredAt >= Replicas.TICK_MILLIS) {
      expiredAt = now;
      Predicate<Held> isOld = each -> now - each.bid.readAt() >= LONGEST_MILLIS;
      held.stream().filter(isOld).forEach(Held::giveUp);
      held.removeIf(isOld);
    }
  }

  void abandon() {
    held.forEach(each -> each.bid.answer().fail(Status.NOT_OWNER));
  }
}
