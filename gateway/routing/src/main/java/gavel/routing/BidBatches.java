package gavel.routing;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.bids.SentBids;
import gavel.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Gathers a turn's flat bids, so that each shard's go to its owner as one message. */
final class BidBatches {
  /** Bids that go one way, under one owner. */
  record Batch(ShardRoute shard, Link link, int route, long fencingToken, SentBids bids) {}

  private final Loop loop;
  private final Watermarks watermarks;
  private final List<Batch> ofThisTurn = new ArrayList<>();
  private final Deque<SentBids> spare = new ArrayDeque<>();
  private final Runnable endOfTurn = this::endTurn;

  BidBatches(Loop loop, Watermarks watermarks) {
    this.loop = loop;
    this.watermarks = watermarks;
  }

  void add(Call bid, ShardRoute shard, Link owner, int timeoutMillis) {
    Batch batch = shard.unsent;
    if (batch == null || batch.route != shard.route || batch.fencingToken != shard.fencingToken) {
      send(shard);
      SentBids bids = spare.isEmpty() ? new SentBids() : spare.pop();
      batch = new Batch(shard, owner, shard.route, shard.fencingToken, bids);
      shard.unsent = batch;
      if (ofThisTurn.isEmpty()) {
        loop.execute(endOfTurn);
      }
      ofThisTurn.add(batch);
    }
    batch.bids.add(bid.requestId(), watermarks.date(bid, owner), timeoutMillis, bid.bytes);
    if (batch.bids.isFull()) {
      send(shard);
      owner.endTurn();
    }
  }

  /** Hands the link any of the shard's bids that have been gathered. */
  void send(ShardRoute shard) {
    Batch batch = shard.unsent;
    if (batch != null) {
      shard.unsent = null;
      var request =
          Request.newBuilder().setShard(shard.id).setRoute(batch.route).setBids(batch.bids.take());
      spare.push(batch.bids);
      watermarks.request(batch.link, request);
    }
  }

  private void endTurn() {
    ofThisTurn.forEach(batch -> send(batch.shard));
    ofThisTurn.forEach(batch -> batch.link.endTurn());
    ofThisTurn.clear();
  }
}
