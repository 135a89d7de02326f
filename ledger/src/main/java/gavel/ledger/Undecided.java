package gavel.ledger;

import gavel.auction.AuctionMachine;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;

/** Bids that came after an end which may yet move. They are logged again once that is known. */
final class Undecided {
  private static final int MAX_BIDS = 50_000;

  private final AuctionMachine auction;
  private final List<Backlog.Waiting> bids = new ArrayList<>();
  private long until;
  private long gaps;

  Undecided(AuctionMachine auction) {
    this.auction = auction;
  }

  void add(Backlog.Waiting bid) {
    if (bids.isEmpty()) {
      until = Math.max(auction.nextDeadline(), auction.heard() + 1);
      gaps = auction.gaps();
    }
    if (bids.size() < MAX_BIDS) {
      bids.add(bid);
    } else {
      bid.answer().fail(Status.OVERLOADED);
    }
  }

  /** Queues the bids again if an end has become final, or time has been given back. */
  void release(Backlog backlog) {
    if (!bids.isEmpty() && (auction.heard() >= until || auction.gaps() != gaps)) {
      bids.forEach(bid -> backlog.offer(bid.command(), bid.readAt(), bid.answer()));
      bids.clear();
    }
  }

  void abandon() {
    bids.forEach(bid -> bid.answer().fail(Status.NOT_OWNER));
  }
}
