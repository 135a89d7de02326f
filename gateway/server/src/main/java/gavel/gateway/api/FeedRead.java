package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.gateway.json.Bids;
import gavel.gateway.json.FeedJson;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.auction.Query;
import gavel.protocol.house.FeedCursor;
import gavel.protocol.house.FeedPosition;
import gavel.protocol.house.HousePage;
import gavel.protocol.house.ReadHouse;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One request for events. It asks each shard by itself until one has some or the wait is over, so a
 * shard that is down delays only its own sales' events. The ledgers keep nothing for it.
 */
final class FeedRead {
  private static final int USUAL_LIMIT = 1000;
  private static final int LONGEST_WAIT_SECONDS = 60;

  /**
   * Between two questions to a shard that had nothing more. A reader that would wait also waits
   * this long before its first, so in a storm it takes a few large pages and not hundreds of small
   * ones.
   */
  private static final long PAUSE_MILLIS = 150;

  /** How long events that are in hand wait for a shard that has yet to answer. */
  private static final long GRACE_MILLIS = 200;

  /** How often a house's reader looks for shards that have had their first of its sales. */
  private static final long RELIST_MILLIS = 500;

  /** A sale's feed has one shard, under this number whichever it is. */
  private static final int SALES_SHARD = 0;

  private static final class Source {
    @Nullable FeedPage page;
    @Nullable Problem failure;
    int taken;

    boolean isHeard() {
      return page != null || failure != null;
    }

    List<FeedEvent> events() {
      return page == null ? List.of() : page.getEventsList();
    }
  }

  private final ApiCall call;
  private final Loop loop;
  private final Query.Kind kind;
  private final FeedCursor cursor;
  private final boolean fromNow;
  private final int limit;
  private final long until;
  private final SortedMap<Integer, Source> sources = new TreeMap<>();
  private boolean rehearsal;
  private boolean finished;

  private FeedRead(ApiCall call, Query.Kind kind, String sale, String after) {
    this.call = call;
    this.kind = kind;
    Request request = call.request();
    loop = call.lane().loop();
    FeedCursor start = FeedCursors.start(request.caller().house() + "\0" + sale);
    fromNow = after.equals("now");
    cursor = fromNow || after.isEmpty() ? start : FeedCursors.parse(after, start);
    limit = request.parameter("limit").isEmpty() ? USUAL_LIMIT : request.limit();
    long wait = waitMillis(request.parameter("wait_s"));
    until = loop.millis() + (fromNow ? 0 : wait);
  }

  static void ofSale(ApiCall call) {
    String sale = call.request().sale();
    new FeedRead(call, Query.Kind.EVENTS, sale, call.request().parameter("after"))
        .follow(SALES_SHARD, sale);
  }

  static void ofHouse(ApiCall call) {
    ofHouse(call, call.request().parameter("after"));
  }

  /** For a cursor that is too long for a URL. */
  static void ofHouseByBody(ApiCall call) {
    ofHouse(call, call.request().fields().only("after").optionalText("after", Route.SMALL_BODY));
  }

  private static void ofHouse(ApiCall call, String after) {
    var read = new FeedRead(call, Query.Kind.HOUSE_EVENTS, "", after);
    HouseShards.read(call, ReadHouse.newBuilder(), read::begin);
  }

  private static long waitMillis(String seconds) {
    if (seconds.isEmpty()) {
      return 0;
    }
    if (!seconds.matches("[0-9]{1,2}") || Integer.parseInt(seconds) > LONGEST_WAIT_SECONDS) {
      throw Problem.invalid("wait_s must be from 0 to " + LONGEST_WAIT_SECONDS);
    }
    return Integer.parseInt(seconds) * 1000L;
  }

  /** A shard that the reader knows and the directory does not was lost, with all that it had. */
  private void begin(HousePage house) {
    rehearsal = house.getRehearsal();
    var next = cursor.toBuilder();
    Set<Integer> listed = new HashSet<>();
    house.getShardsList().forEach(shard -> listed.add(shard.getShard()));
    for (int shard : cursor.getShardsMap().keySet()) {
      if (!listed.contains(shard)) {
        FeedPosition was = cursor.getShardsOrThrow(shard);
        var lost = FeedEvent.Lost.newBuilder().setEpoch(was.getEpoch()).setKept(shard);
        reply(List.of(FeedEvent.newBuilder().setLost(lost).build()), next.removeShards(shard));
        return;
      }
    }
    follow(house);
  }

  private void follow(HousePage house) {
    house.getShardsList().forEach(shard -> follow(shard.getShard(), shard.getSale()));
    if (sources.isEmpty() && isOver()) {
      finish();
    } else {
      later(RELIST_MILLIS, this::relist);
    }
  }

  private void relist() {
    HouseShards.tryToList(call, house -> step(() -> follow(house)));
  }

  private void follow(int shard, String sale) {
    if (sources.putIfAbsent(shard, new Source()) == null) {
      if (cursor.containsShards(shard) && cursor.getBehind() == 0 && !isOver()) {
        later(PAUSE_MILLIS, () -> ask(shard, sale));
      } else {
        ask(shard, sale);
      }
    }
  }

  /** Shards that are all behind share the page, so that little is read in vain. */
  private void ask(int shard, String sale) {
    int share = Math.ceilDiv(limit, Math.max(1, cursor.getBehind()));
    var query = HouseShards.query(call, sale, kind).setLimit(share).setFromNow(fromNow);
    if (cursor.containsShards(shard)) {
      query.setPosition(cursor.getShardsOrThrow(shard));
    }
    call.renewDeadline();
    call.fetch(query.build(), outcome -> step(() -> heard(shard, sale, outcome)));
  }

  private void heard(int shard, String sale, Outcome<ByteString> outcome) {
    Source source = Objects.requireNonNull(sources.get(shard));
    try {
      source.page = pageOf(outcome);
      source.failure = null;
    } catch (Problem problem) {
      if (problem.status() != 503) {
        throw problem;
      }
      source.failure = problem;
    }
    boolean anyEvents = sources.values().stream().anyMatch(each -> !each.events().isEmpty());
    if (sources.values().stream().allMatch(Source::isHeard) && (anyEvents || isOver())) {
      finish();
    } else if (!source.events().isEmpty()) {
      later(GRACE_MILLIS, this::finish);
    } else {
      later(PAUSE_MILLIS, () -> ask(shard, sale));
    }
  }

  private FeedPage pageOf(Outcome<ByteString> outcome) {
    return switch (outcome) {
      case Outcome.Done<ByteString>(ByteString bytes) ->
          ApiCall.unrefused(Bids.result(bytes)).getFeed();
      // The directory has just listed the sale, so only a stale copy of it can lack it.
      case Outcome.Failed<ByteString>(Failure why) ->
          throw Problem.of(
              why == Failure.NO_SUCH_SALE && kind == Query.Kind.HOUSE_EVENTS
                  ? Failure.NO_QUORUM
                  : why);
    };
  }

  private boolean isOver() {
    return loop.millis() >= until || !call.isAwaited() || call.lane().router().isLeaving();
  }

  /** An empty page says that the reader has everything, so it needs every shard's word. */
  private void finish() {
    int room = limit;
    for (boolean any = true; any; ) {
      any = false;
      for (Source source : sources.values()) {
        if (room > 0 && source.taken < source.events().size()) {
          source.taken++;
          room--;
          any = true;
        }
      }
    }
    List<FeedEvent> events = new ArrayList<>();
    var next = cursor.toBuilder().clearBehind();
    for (var each : sources.entrySet()) {
      Source source = each.getValue();
      if (source.failure != null && room == limit) {
        throw source.failure;
      }
      events.addAll(source.events().subList(0, source.taken));
      advance(next, each.getKey(), source);
    }
    reply(events, next);
  }

  private static void advance(FeedCursor.Builder next, int shard, Source source) {
    FeedPage page = source.page;
    if (page == null) {
      return;
    }
    boolean whole = source.taken == page.getEventsCount();
    if (whole) {
      next.putShards(shard, page.getNext());
    } else if (source.taken > 0) {
      long position = page.getEvents(source.taken - 1).getPosition();
      next.putShards(shard, page.getNext().toBuilder().setPosition(position).build());
    }
    if (page.getMore() || !whole) {
      next.setBehind(next.getBehind() + 1);
    }
  }

  private void reply(List<FeedEvent> events, FeedCursor.Builder next) {
    // The token may have been revoked during the wait.
    call.request().verifyAgain();
    String text = FeedCursors.text(next.build());
    call.offLane(() -> Responses.ok(out -> writePage(out, events, text)), call::reply);
    finished = true;
  }

  private void writePage(JsonWriter out, List<FeedEvent> events, String next) {
    out.objects("events", events, FeedJson::event).textOrNull("next", next);
    if (rehearsal) {
      out.flag("rehearsal", true);
    }
  }

  private void later(long millis, Runnable task) {
    loop.schedule(millis * 1_000_000, () -> step(task));
  }

  /** Nothing runs after the one reply. */
  private void step(Runnable task) {
    if (finished) {
      return;
    }
    call.step(
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            finished = true;
            throw e;
          }
        });
  }
}
