package gavel.load.page;

import gavel.load.plan.Lot;
import gavel.load.plan.Workload;
import gavel.load.trace.State;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Update;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a page knows of its sale, checked as it arrives. Lots go by their numbers, and a set of them
 * is the bits of a {@code long}. The run's lots come first, and the quiet ones after them.
 */
final class Board {
  /** Stands for the sale's current lot. */
  static final int CURRENT = 0;

  /** The lot in the page's panel. */
  static final int SHOWN = 1;

  static final int LAST = Workload.LOTS_A_PAGE;

  private final Messages messages;
  private final Client.Listener listener;
  private final String bidder;
  private final String sale;
  private final int firstIndex;
  private final int runLots;
  private final long[] versions = new long[LAST + 1];

  /** For each of the run's lots, the last state that came on a stream. */
  private final @Nullable Message[] states;

  /** For each of the run's lots, a version at which the bidder led, until they are outbid. */
  private final long[] ledAt;

  /** The newest version at which the page showed that they do not lead. */
  private final long[] trailedAt;

  /** The newest version at which a receipt or the bidder's list told of a bid of theirs. */
  private final long[] bidAt;

  /** The watches that have a standing, and those whose standing is a lead. */
  private long stated;

  private long leads;
  private long bidOn;
  private long saved;

  Board(Messages messages, Page.Visit visit, Client.Listener listener) {
    this.messages = messages;
    this.listener = listener;
    bidder = visit.bidder();
    sale = visit.sale().id();
    firstIndex = visit.lots().getFirst().index();
    runLots = visit.lots().size();
    states = new Message[runLots + 1];
    ledAt = new long[runLots + 1];
    bidAt = new long[runLots + 1];
    trailedAt = new long[runLots + 1];
    // As the catalogue gave them when the page was loaded.
    Arrays.fill(versions, 1);
  }

  static long bit(int lot) {
    return 1L << lot;
  }

  int numberOf(Lot lot) {
    return lot.index() - firstIndex + 1;
  }

  /** The lot that a message names, or {@link #CURRENT} if none; -1 if it is not on this page. */
  int numberOf(Message message) {
    int number = message.lot() - firstIndex + 1;
    return number >= 1 && number <= runLots ? number : numberOf(message.json());
  }

  private int numberOf(JsonNode json) {
    int number = json.hasNonNull("lot") ? json.path("lot").asInt(-1) : CURRENT;
    return json.path("sale").asString(sale).equals(sale) && number < versions.length ? number : -1;
  }

  long version(int lot) {
    return versions[lot];
  }

  boolean leads(int lot) {
    return (leads & bit(lot)) != 0;
  }

  /** The watches whose standing is a lead. */
  long led() {
    return leads;
  }

  void forgetStandings() {
    stated = 0;
  }

  /** From now on the bidder leads no lot, unless a standing says so. */
  void signedIn(Message message) {
    if (!message.json().path("bidder").asString("").equals(bidder)) {
      reject(message);
    }
    stated = -1;
    leads = 0;
  }

  /** The lot is as the page holds it. Returns whether that ends a lead. */
  boolean takeSame(int lot) {
    return hasBidOn(lot) && judgeLead(lot, lot);
  }

  boolean isAhead(MovedClock clock) {
    return clock.lot() > CURRENT && clock.lot() <= LAST && versions[clock.lot()] < clock.from();
  }

  /** Returns the state that it stands for, or null if the page keeps only that lot's version. */
  @Nullable Message takeClock(MovedClock clock, Message message) {
    int lot = clock.lot();
    // A watch of the current lot may have shown a newer version than the lot's own.
    if (lot <= CURRENT
        || lot > LAST
        || versions[lot] < clock.from()
        || versions[lot] > clock.version()) {
      reject(message);
      return null;
    }
    Message base = lot > runLots ? null : states[lot];
    if (base == null || versions[lot] != clock.from()) {
      versions[lot] = clock.version();
      return null;
    }
    State old = Objects.requireNonNull(base.state());
    return messages.expand(
        base,
        new Update(0, 0, clock.version(), old.bids(), old.price(), old.ask(), clock.endsAt()));
  }

  /** Whether the bidder has a saved bid. */
  boolean hasBids() {
    return saved != 0;
  }

  /** The lots on which they have one. */
  long saved() {
    return saved;
  }

  /** Whether any of these lots is open, and ends before this time on the server's clock. */
  boolean anyEndsBefore(long lots, long millis) {
    for (int lot = 1; lot <= runLots && lots >>> lot != 0; lot++) {
      Message last = (lots & bit(lot)) == 0 ? null : states[lot];
      State state = last == null ? null : last.state();
      if (state != null && !state.closed() && state.endsAt() < millis) {
        return true;
      }
    }
    return false;
  }

  void noteBid(int lot) {
    bidOn |= bit(lot);
  }

  void takeStanding(int lot, int watch, Message message) {
    boolean leading = message.json().path("leads").asBoolean();
    if (!message.json().path("bidder").asString("").equals(bidder) || (leading && !hasBidOn(lot))) {
      reject(message);
      return;
    }
    stated |= bit(watch);
    leads = leading ? leads | bit(watch) : leads & ~bit(watch);
  }

  /** Returns whether it ends a lead. */
  boolean takeState(int lot, State state, Message message) {
    if (!messages.isInOrder(versions[lot], message)) {
      return false;
    }
    versions[lot] = state.version();
    if (lot > runLots) {
      if (state.closed() || state.price() != 0 || state.ask() != Workload.OPENING) {
        reject(message);
      }
      return false;
    }
    states[lot] = message;
    listener.shown(state, message);
    return hasBidOn(lot) && judgeLead(lot, message.current() ? CURRENT : lot);
  }

  /** A standing holds for each later state of its watch. */
  private boolean judgeLead(int lot, int watch) {
    if ((stated & bit(watch)) == 0) {
      return false;
    }
    if (leads(watch)) {
      ledAt[lot] = Math.max(ledAt[lot], versions[lot]);
      tell("leading", lot, versions[lot]);
      return false;
    }
    trailedAt[lot] = versions[lot];
    return endLead(lot);
  }

  private boolean endLead(int lot) {
    boolean ended = ledAt[lot] > 0 && trailedAt[lot] >= ledAt[lot];
    if (ended) {
      ledAt[lot] = 0;
      tell("outbid", lot, trailedAt[lot]);
    }
    return ended;
  }

  /** Returns whether a bid that is already known may be later than this one. */
  boolean takeReceipt(int lot, JsonNode receipt) {
    if (receipt.path("standing").asString("").equals("leading")) {
      ledAt[lot] = Math.max(ledAt[lot], receipt.path("version").asLong());
      endLead(lot);
    }
    saved |= bit(lot);
    long known = bidAt[lot];
    long version = receipt.path("version").asLong();
    bidAt[lot] = Math.max(known, version);
    return version <= known;
  }

  void takeNotice(int lot, Message notice) {
    if (hasBidOn(lot)) {
      tell(notice.type(), lot, notice.version());
    } else {
      reject(notice);
    }
  }

  /** Takes an item of the bidder's list, and returns whether it can be theirs. */
  boolean takeMyBid(JsonNode bid) {
    int lot = numberOf(bid.path("lot"));
    if (lot < 0 || !hasBidOn(lot)) {
      return false;
    }
    State state = State.of(bid.path("lot"));
    saved |= bit(lot);
    bidAt[lot] = Math.max(bidAt[lot], state.version());
    messages.sight(firstIndex + lot - 1, state);
    tell(bid.path("standing").asString(""), lot, state.version());
    return true;
  }

  private boolean hasBidOn(int lot) {
    return (bidOn & bit(lot)) != 0;
  }

  private void tell(String standing, int lot, long version) {
    listener.told(standing, firstIndex + lot - 1, version);
  }

  void reject(Message message) {
    messages.reject(Promise.RIGHT_ANSWERS, "the page of " + bidder + " was sent", message);
  }
}
