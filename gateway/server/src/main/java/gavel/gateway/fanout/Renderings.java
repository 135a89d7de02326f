package gavel.gateway.fanout;

import gavel.protocol.auction.LotView;
import org.jspecify.annotations.Nullable;

/** A feed's newest state as frames. Each is made when first needed: most states are never sent. */
final class Renderings {
  /** A lane's watchers read what an edition changed at 200 a second, or all within a minute. */
  private static final long READ_MILLIS_A_WATCH = 5;

  private static final long MAX_READ_MILLIS = 60_000;

  /** How long an update is shared among sockets before its time is put right. */
  private static final long UPDATE_NANOS = 5_000_000;

  private final Fanout lane;
  private final Feed feed;
  private final long ref;

  private byte @Nullable [] whole;
  private byte @Nullable [] withRef;
  private byte @Nullable [] update;
  private long updateMadeAt;

  /** The last state that was asked about, without what an update carries or nobody is shown. */
  private @Nullable LotView rest;

  private int shape;
  private boolean shapeIsKnown;

  Renderings(Fanout lane, Feed feed) {
    this.lane = lane;
    this.feed = feed;
    ref = lane.feeds.nextRef();
  }

  /** Call when the feed has a newer state. */
  void forget() {
    whole = null;
    withRef = null;
    update = null;
    shapeIsKnown = false;
  }

  byte[] whole(LotView view) {
    if (whole == null) {
      long readWithin = Math.min(MAX_READ_MILLIS, READ_MILLIS_A_WATCH * feed.watches);
      whole =
          view.hasEdition()
              ? PublicMessages.sale(view.getEdition(), readWithin)
              : PublicMessages.lot(view);
    }
    return whole;
  }

  byte[] withRef(LotView view) {
    if (withRef == null) {
      withRef = PublicMessages.lot(view, ref);
    }
    return withRef;
  }

  byte[] update(LotView view) {
    long now = lane.sweeper.writingAt();
    if (update == null || now - updateMadeAt > UPDATE_NANOS) {
      update = PublicMessages.update(lane.upstream.serverTime(view.getSale()), ref, view);
      updateMadeAt = now;
    }
    return update;
  }

  /** A positive number that two states share only if an update can turn one into the other. */
  int shape(LotView view) {
    if (!shapeIsKnown) {
      LotView next =
          view.toBuilder()
              .clearVersion()
              .clearBids()
              .clearPrice()
              .clearAsk()
              .clearEndsAt()
              .clearLeader()
              .clearClockVersions()
              .build();
      shape += next.equals(rest) ? 0 : 1;
      rest = next;
      shapeIsKnown = true;
    }
    return shape;
  }
}
