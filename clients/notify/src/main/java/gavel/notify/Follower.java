package gavel.notify;

import gavel.notify.Notice.Kind;
import gavel.notify.Outbox.Interest;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the feed, and notes who may have to be told what. {@link Judge} decides whether it holds.
 */
final class Follower {
  /** Long enough for a bidder who is at the page to answer first. */
  private static final long OUTBID_DELAY_MS = 1_000;

  private static final int LOTS_AHEAD = 5;

  private static final int CAUGHT_UP_AT_ONCE = 1_000;

  /** All that is read of an event. The rest, which may name people, is never saved. */
  private static final List<String> FIELDS =
      List.of(
          ("id type sale lot bidder at since status code source standing leader previous_leader"
                  + " was_held carried_from ends_at")
              .split(" "));

  private record Event(
      String id, String type, String sale, String lot, String bidder, long at, JsonNode json) {
    String text(String name) {
      return json.path(name).asString("");
    }

    boolean reoffers() {
      return type.equals("reoffered") || (type.equals("closed") && text("status").equals("void"));
    }
  }

  private final Api api;
  private final Outbox outbox;
  private final HouseApprovals approvals;
  private final Trouble unreadable = new Trouble("a sale cannot be read, so its notices wait");
  private volatile boolean isReal;

  Follower(Api api, Outbox outbox, HouseApprovals approvals) {
    this.approvals = approvals;
    this.api = api;
    this.outbox = outbox;
  }

  /** Whether the feed has been read, and its cluster is no rehearsal. */
  boolean isReal() {
    return isReal;
  }

  /**
   * Waits a few seconds for a page, and saves all of it or none. The events of a sale that cannot
   * be read are put aside for {@link #catchUp}.
   */
  void readPage() throws IOException, SQLException {
    String cursor = outbox.cursor();
    JsonNode page = api.events(cursor);
    String next = page.path("next").asString("");
    if (next.isEmpty()) {
      throw new IOException("that address has no feed; is it a gateway's?");
    }
    isReal = !page.path("rehearsal").asBoolean(false);
    if (!isReal) {
      throw new IOException(
          "this restored cluster may be a rehearsal, so nobody is told anything; if it is none, start its ledgers with --call-houses");
    }
    List<Outbox.Work> changes = new ArrayList<>();
    Set<String> behind = new HashSet<>(outbox.salesAside());
    for (JsonNode json : page.path("events")) {
      Event event = event(json.asObject().retain(FIELDS));
      if (behind.contains(event.sale) || !planInto(changes, event)) {
        behind.add(event.sale);
        changes.add(() -> outbox.putAside(event.sale, event.json.toString()));
      }
    }
    if (!next.equals(cursor)) {
      save(changes, () -> outbox.setCursor(next));
    }
  }

  /** Tries the events that were put aside, in order. It is for a thread of its own. */
  void catchUp() throws SQLException {
    for (String sale : outbox.salesAside()) {
      List<Outbox.Work> changes = new ArrayList<>();
      for (String json : outbox.firstAside(sale, CAUGHT_UP_AT_ONCE)) {
        if (!planInto(changes, event(JsonMapper.shared().readTree(json)))) {
          break;
        }
      }
      if (!changes.isEmpty()) {
        save(changes, () -> outbox.dropFirstAside(sale, changes.size()));
      }
    }
  }

  private boolean planInto(List<Outbox.Work> changes, Event event) {
    try {
      return changes.add(plan(event));
    } catch (IOException e) {
      unreadable.report(event.sale + ": " + e);
      return false;
    }
  }

  private void save(List<Outbox.Work> changes, Outbox.Work progress) throws SQLException {
    outbox.change(
        () -> {
          for (Outbox.Work change : changes) {
            change.run();
          }
          progress.run();
        });
  }

  private static Event event(JsonNode json) {
    UnaryOperator<String> text = name -> json.path(name).asString("");
    return new Event(
        text.apply("id"),
        text.apply("type"),
        text.apply("sale"),
        text.apply("lot"),
        text.apply("bidder"),
        Judge.time(json, "at"),
        json);
  }

  /** Makes the reads that an event needs, so that none is made while the outbox is locked. */
  private Outbox.Work plan(Event event) throws IOException {
    if (event.type.equals("history_lost")) {
      approvals.startOver();
      // The judge drops whatever waits and is no longer true, but a result that was sent is not.
      return () -> outbox.reviewResultsSince(Judge.time(event.json, "since"), event.id);
    }
    if (event.reoffers()) {
      JsonNode old = api.get(Addresses.entry(event.sale, event.lot));
      String next = old.path("reoffered_as").asString("");
      // A bid that is struck, or carried last, has no event before the one that takes its lead.
      boolean goesOn = event.type.equals("closed") && old.path("bids_carried").asBoolean(false);
      JsonNode offering = next.isEmpty() ? event.json : api.get(Addresses.entry(event.sale, next));
      return () -> {
        for (String watcher : outbox.interested(event.sale, event.lot, Interest.WATCH)) {
          follow(event, offering, watcher, Interest.WATCH);
        }
        if (goesOn) {
          outbox.carryBidders(event.sale, event.lot, next);
        }
        take(event);
      };
    }
    if (event.type.equals("opened") && event.at >= outbox.since) {
      List<String> near = lotsFrom(event.sale, event.lot);
      return () -> {
        for (String lot : near) {
          for (String bidder : outbox.interested(event.sale, lot, Interest.values())) {
            outbox.add(event.sale, lot, bidder, Kind.COMING_UP, "", event.at, event.at);
          }
        }
      };
    }
    return () -> take(event);
  }

  /** The lot on the block, and the next few that are still to be sold. */
  private List<String> lotsFrom(String sale, String lot) throws IOException {
    Set<String> lots = new LinkedHashSet<>(List.of(lot));
    String limit = "limit=" + (LOTS_AHEAD + 1);
    boolean ordered = api.get(Addresses.sale(sale)).has("running_order");
    if (ordered) {
      api.get(Addresses.sale(sale) + "/running-order?" + limit)
          .path("lots")
          .forEach(id -> lots.add(id.asString()));
    }
    // The lots that a running order leaves out follow it, from the first.
    for (String after = ordered ? "" : lot; lots.size() <= LOTS_AHEAD; ) {
      String query = "/lots?closed=false&" + limit + "&after=" + Addresses.escape(after);
      JsonNode page = api.get(Addresses.sale(sale) + query);
      page.path("lots").forEach(entry -> lots.add(entry.path("lot").asString()));
      after = page.path("next").asString("");
      if (after.isEmpty()) {
        break;
      }
    }
    return lots.stream().limit(LOTS_AHEAD + 1).toList();
  }

  private void take(Event event) throws SQLException {
    switch (event.type) {
      case "bidder_changed" -> {
        if (!event.text("code").equals("approved")) {
          outbox.noteUnapproved(event.sale, event.bidder, event.at);
        } else if (outbox.noteApproved(event.sale, event.bidder)) {
          tell(event, event.bidder, Kind.APPROVED, 0);
        }
      }
      case "watched" -> follow(event, event.json, event.bidder, Interest.WATCH);
      case "unwatched" -> outbox.dropInterest(event.sale, event.lot, event.bidder, Interest.WATCH);
      case "bid_held" -> follow(event, event.json, event.bidder, Interest.HELD);
      case "bid_cancelled" ->
          outbox.dropInterest(event.sale, event.lot, event.bidder, Interest.HELD);
      case "bid_accepted" -> bid(event);
      case "bid_dropped" -> {
        // The price passed a bid that was waiting, whose receipt said only that it was held.
        if (event.json.has("was_held") && event.text("code").equals("too_low")) {
          tell(event, event.bidder, Kind.OUTBID, OUTBID_DELAY_MS);
        }
      }
      case "closed" -> result(event, Interest.BID, Interest.HELD, Interest.BOUGHT);
      // It changes nothing for those who have never been the buyer.
      case "adjusted" -> result(event, Interest.BOUGHT);
      case "sale_deleted" -> outbox.forget(event.sale);
      default -> {}
    }
  }

  private void result(Event event, Interest... concerned) throws SQLException {
    if (!event.bidder.isEmpty()) {
      outbox.addInterest(event.sale, event.lot, event.bidder, Interest.BOUGHT);
    }
    for (String bidder : outbox.interested(event.sale, event.lot, concerned)) {
      tell(event, bidder, Kind.RESULT, 0);
    }
  }

  /** Someone in the room can see how the bidding goes. */
  private void bid(Event event) throws SQLException {
    if (!event.bidder.isEmpty() && !event.text("source").equals("floor")) {
      follow(event, event.json, event.bidder, Interest.BID);
    }
    // A sealed bid's receipt could not say that it was beaten. A strike only repeats that.
    if (event.json.has("was_held")
        && !event.json.has("carried_from")
        && event.text("standing").equals("outbid")) {
      tell(event, event.bidder, Kind.OUTBID, OUTBID_DELAY_MS);
    }
    String beaten = event.text("previous_leader");
    if (!beaten.equals(event.text("leader")) && outbox.hasBid(event.sale, event.lot, beaten)) {
      tell(event, beaten, Kind.OUTBID, OUTBID_DELAY_MS);
    }
  }

  /**
   * Whoever comes to a lot in its last minutes needs no reminder. A watch may come during a pause,
   * when the event's end is out of date, so the judge decides on those.
   */
  private void follow(Event event, JsonNode state, String bidder, Interest how)
      throws SQLException {
    String lot = state.path("lot").asString("");
    outbox.addInterest(event.sale, lot, bidder, how);
    long end = Judge.time(state, "ends_at");
    boolean mayBePaused = how == Interest.WATCH && end != 0 && event.at >= outbox.since;
    if (mayBePaused || (end - Judge.SOON_MS > event.at && end > outbox.since)) {
      outbox.add(event.sale, lot, bidder, Kind.CLOSING_SOON, "", event.at, end - Judge.SOON_MS);
    }
  }

  private void tell(Event event, String bidder, Kind kind, long delay) throws SQLException {
    if (event.at >= outbox.since) {
      outbox.add(event.sale, event.lot, bidder, kind, event.id, event.at, event.at + delay);
    }
  }
}
