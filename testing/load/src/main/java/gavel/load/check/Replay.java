package gavel.load.check;

import static gavel.load.trace.Violation.Promise.ONE_CLOSE;
import static gavel.load.trace.Violation.Promise.ORDER;
import static gavel.load.trace.Violation.Promise.RECEIPTS;
import static gavel.load.trace.Violation.Promise.RIGHT_ANSWERS;

import gavel.load.check.FinalState.Event;
import gavel.load.plan.Lot;
import gavel.load.trace.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Works through one lot's history by the checker's own rules, noting where the two part. */
public final class Replay {
  /**
   * A bid that changed the lot.
   *
   * @param at the owner's stamp, in milliseconds since 1970
   * @param displaced who lost the lead to it, if anyone
   * @param displacedKey the bid with which they last held it
   */
  public record Change(long version, long at, String key, String displaced, String displacedKey) {}

  /** A recorded bid, and whether its bidder led just after it. */
  record Decision(Event event, boolean leading) {}

  private record Expected(String status, long price, long ask, long endsAt, String leader) {}

  private final Lot lot;
  private final Findings findings;
  private final Rules rules;
  private final Map<String, Decision> decisions = new HashMap<>();
  private final TreeMap<Long, Expected> versions = new TreeMap<>();
  private final List<Change> changes = new ArrayList<>();
  private final List<Event> extendingBids = new ArrayList<>();
  private final List<Event> extendedWithOthers = new ArrayList<>();
  private long version;
  private long endsAt;
  private String leadingKey = "";
  private int timesGivenBack;
  private @Nullable Event close;

  /** {@code start} is the run's start, in microseconds since 1970. */
  Replay(Lot lot, long start, long firstVersion, List<Event> events, Findings findings) {
    this.lot = lot;
    this.findings = findings;
    this.rules = new Rules(lot);
    this.endsAt = (start + lot.endsAt()) / 1000;
    this.version = firstVersion;
    remember("open");
    long time = 0;
    for (Event event : events) {
      if (event.at() < time) {
        findings.add(RIGHT_ANSWERS, lot + " went back in time at " + event);
      }
      // While a close waits, a bid that was in time may be logged after one that was not.
      time = event.code().equals("closed") ? time : event.at();
      switch (event.type()) {
        case Event.ACCEPTED -> accepted(event);
        case Event.REFUSED -> refused(event);
        case Event.EXTENDED -> extended(event);
        case Event.CLOSED -> closed(event);
        default -> {}
      }
      Decision decision = new Decision(event, rules.leader().equals(event.bidder()));
      if (event.isBid() && decisions.putIfAbsent(event.key(), decision) != null) {
        findings.add(RECEIPTS, lot + " decided one key twice: " + event);
      }
    }
  }

  private void accepted(Event event) {
    String objection = rules.objection(event.bidder(), event.amount(), event.max());
    if (!objection.isEmpty()) {
      findings.add(RIGHT_ANSWERS, lot + " should have refused as " + objection + ": " + event);
    }
    String leader = rules.leader();
    long price = rules.price();
    rules.accept(event.bidder(), event.amount(), event.max());
    boolean moved = price != rules.price() || !leader.equals(rules.leader());
    long softEnd = moved ? event.at() + lot.sale().softCloseMillis() : 0;
    catchUp(event, moved ? 1 : 0);
    if (close != null || event.at() >= endsAt) {
      findings.add(ONE_CLOSE, lot + " accepted a bid after its end: " + event);
    }
    if (softEnd > endsAt) {
      endsAt = softEnd;
      extendingBids.add(event);
    }
    if (moved) {
      version++;
      remember("open");
      String displaced = leader.equals(rules.leader()) ? "" : leader;
      changes.add(new Change(version, event.at(), event.key(), displaced, leadingKey));
    }
    if (rules.leader().equals(event.bidder())) {
      leadingKey = event.key();
    }
    compare(event);
  }

  private void refused(Event event) {
    catchUp(event, 0);
    boolean late = close != null || event.at() >= endsAt;
    String due = late ? "closed" : rules.objection(event.bidder(), event.amount(), event.max());
    if (!event.code().equals(due)) {
      findings.add(
          event.code().equals("closed") ? ONE_CLOSE : RIGHT_ANSWERS,
          lot + " should have answered " + (due.isEmpty() ? "with a receipt" : due) + ": " + event);
    }
  }

  /** Its cause is in another lot's history. Time may have been given back just before it. */
  private void extended(Event event) {
    if (!lot.sale().isLinked() || close != null || event.endsAt() <= endsAt) {
      findings.add(RIGHT_ANSWERS, lot + " cannot have been extended: " + event);
    }
    extendedWithOthers.add(event);
    endsAt = event.endsAt();
    version = Math.max(version + 1, event.version());
    remember("open");
    compare(event);
  }

  private void closed(Event event) {
    if (close != null) {
      findings.add(ONE_CLOSE, lot + " closed twice: " + event);
      return;
    }
    catchUp(event, 1);
    if (event.at() < endsAt) {
      findings.add(ONE_CLOSE, lot + " closed before its end at " + endsAt + ": " + event);
    }
    close = event;
    version++;
    remember(rules.wouldSell() ? "sold" : "passed");
    compare(event);
  }

  /**
   * Takes in time that was given back after an outage. No event records that: it shows as versions
   * that nothing else accounts for, which must come with a later end.
   */
  private void catchUp(Event event, int ownVersions) {
    if (event.version() - ownVersions > version && event.endsAt() > endsAt && close == null) {
      timesGivenBack++;
      version = event.version() - ownVersions;
      endsAt = event.endsAt();
    }
  }

  private void compare(Event event) {
    if (event.version() != version || event.price() != rules.price() || event.endsAt() != endsAt) {
      findings.add(
          RIGHT_ANSWERS,
          "%s should be at version %d, price %d, end %d: %s"
              .formatted(lot, version, rules.price(), endsAt, event));
    }
  }

  private void remember(String status) {
    versions.put(version, new Expected(status, rules.price(), rules.ask(), endsAt, rules.leader()));
  }

  /** Checks a state that some client was shown against the history. */
  void checkShown(State state) {
    var before = versions.floorEntry(state.version());
    var after = versions.ceilingEntry(state.version());
    if (before == null || after == null) {
      findings.add(ORDER, lot + " was shown at a version that it never reached: " + state);
      return;
    }
    // Between two versions of the history lie only those in which time was given back.
    Expected expected = before.getValue();
    if (!state.status().equals(expected.status())
        || state.price() != expected.price()
        || (!state.closed() && state.ask() != expected.ask())
        || state.endsAt() < expected.endsAt()
        || state.endsAt() > after.getValue().endsAt()) {
      findings.add(ORDER, lot + " was shown as " + state + " but its history says " + expected);
    }
  }

  @Nullable Decision decision(String key) {
    return decisions.get(key);
  }

  Collection<Decision> decisions() {
    return decisions.values();
  }

  long version() {
    return version;
  }

  /** Who led at a version; empty if nobody did. */
  String leaderAt(long version) {
    var entry = versions.floorEntry(version);
    return entry == null ? "" : entry.getValue().leader();
  }

  /** Who bought the lot; empty if nobody did. */
  String buyer() {
    return rules.wouldSell() ? rules.leader() : "";
  }

  long hammer() {
    return rules.wouldSell() ? rules.price() * lot.quantity() : 0;
  }

  public Lot lot() {
    return lot;
  }

  public List<Change> changes() {
    return Collections.unmodifiableList(changes);
  }

  /** The lot's last end, in milliseconds since 1970. */
  public long endsAt() {
    return endsAt;
  }

  public @Nullable Event close() {
    return close;
  }

  /** How many bids moved the end by the soft close. */
  public int extensions() {
    return extendingBids.size();
  }

  List<Event> extendingBids() {
    return extendingBids;
  }

  List<Event> extendedWithOthers() {
    return extendedWithOthers;
  }

  /** How often the lot was given back time that an outage had taken. */
  public int timesGivenBack() {
    return timesGivenBack;
  }
}
