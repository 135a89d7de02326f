package gavel.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.auction.Query;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers the reads that a broadcaster's pages make about themselves. Each page makes one as it
 * comes and one a minute, and a message costs an owner more than its answer does. A lone read goes
 * at once. See journal/a-crowds-own-reads.md.
 */
final class ReadBatches {
  /** A crowd's batches are this far apart, unless they are full. */
  static final long REST_MILLIS = 100;

  /** The owner answers a batch in one go. */
  static final int MOST = 32;

  /** The first in which owners take batches. */
  static final int FORMAT = 6;

  /** An owner shares its time by sale and house. */
  private record Way(Link link, int shard, int route, String sale, String house) {}

  private record Read(Call call, long id) {}

  private final Loop loop;
  private final Watermarks watermarks;
  private final Map<Way, List<Read>> resting = new HashMap<>();

  ReadBatches(Loop loop, Watermarks watermarks) {
    this.loop = loop;
    this.watermarks = watermarks;
  }

  static boolean takes(ByteString query) {
    try {
      Query.Kind kind = Query.parseFrom(query).getKind();
      return kind == Query.Kind.MY_BIDS || kind == Query.Kind.REGISTRATION;
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
  }

  void add(Call call, ShardRoute shard, Link owner) {
    var way = new Way(owner, shard.id, shard.route, call.sale, call.share.house());
    boolean isResting = resting.containsKey(way);
    List<Read> reads = resting.computeIfAbsent(way, _ -> new ArrayList<>());
    reads.add(new Read(call, call.requestId()));
    if (!isResting) {
      sendAndRest(way, reads);
    } else if (reads.size() == MOST) {
      send(way, reads);
    }
  }

  private void sendAndRest(Way way, List<Read> reads) {
    if (reads.isEmpty()) {
      resting.remove(way);
      return;
    }
    send(way, reads);
    loop.schedule(REST_MILLIS * 1_000_000, () -> sendAndRest(way, reads));
  }

  private void send(Way way, List<Read> reads) {
    reads.removeIf(read -> read.call.finished || read.call.requestId() != read.id);
    var request = Request.newBuilder().setShard(way.shard).setRoute(way.route);
    if (reads.size() == 1) {
      request.setId(reads.getFirst().id).setQuery(reads.getFirst().call.bytes);
    } else if (reads.isEmpty()) {
      return;
    } else {
      reads.forEach(read -> request.getQueriesBuilder().addIds(read.id).addEach(read.call.bytes));
    }
    reads.clear();
    watermarks.request(way.link, request);
  }
}
