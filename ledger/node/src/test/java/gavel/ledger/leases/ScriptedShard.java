package gavel.ledger.leases;

import static gavel.ledger.leases.LaneReport.NEVER;

import gavel.auction.state.Outage;
import gavel.ledger.leases.LaneReport.Stage;
import gavel.ports.Deadlines;
import gavel.protocol.auction.LeaseTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An owner, its log and its lanes, which a script drives. Times are printed in seconds. */
final class ScriptedShard implements Leases.Host {
  private static final long STEP = 20;
  private static final long HEARTBEAT = 200;

  private final Consumer<String> out;
  private final List<ScriptedLane> lanes = new ArrayList<>();
  private LeaseTable logged = LeaseTable.getDefaultInstance();
  private LeaseTable proposed = logged;
  private Leases leases = new Leases(this, logged, 0, 0, 0, false);
  private Outage outage = new Outage(NEVER, NEVER, NEVER);
  private long now;
  private long commitMillis = STEP;
  private long commitAt = Long.MAX_VALUE;
  private long end = NEVER;
  private Set<String> due = Set.of();
  private boolean open;
  private boolean strained;
  private boolean mayBar = true;

  ScriptedShard(Consumer<String> out) {
    this.out = out;
  }

  void execute(List<String> words) {
    List<String> rest = words.subList(1, words.size());
    switch (words.getFirst()) {
      case "start" -> rest.forEach(name -> lanes.add(new ScriptedLane(lanes.size(), name)));
      case "run" -> run(millis(rest));
      case "open-lots" -> open = true;
      case "end" -> end = now + Deadlines.SLACK + STEP;
      case "due" -> due = Set.copyOf(rest);
      case "commits-take" -> commitMillis = millis(rest);
      case "strain" -> strained = true;
      case "format-3" -> mayBar = false;
      case "hand-over" -> {
        leases = new Leases(this, logged, now, now, leases.watermark(), false);
        proposed = logged;
        commitAt = Long.MAX_VALUE;
      }
      case "logged-outage" -> outage = new Outage(now - millis(rest), now, NEVER);
      case "owner-was-away" -> outage = new Outage(now - millis(rest), now, now);
      case "status" ->
          say(
              "sick: %s",
              leases.sickGateways(now).stream()
                  .map(
                      g ->
                          g.getGateway()
                              + " "
                              + g.getSymptom()
                              + (g.getHoldsCloses() ? " holds" : " out"))
                  .toList());
      default -> List.of(words.getFirst().split(",")).forEach(name -> direct(lane(name), rest));
    }
  }

  private void direct(ScriptedLane lane, List<String> words) {
    switch (words.getFirst()) {
      case "freezes" -> lane.silent = true;
      case "wakes" -> lane.silent = false;
      case "jams" -> lane.doorJammed = true;
      case "clears" -> lane.doorJammed = false;
      case "lags" -> lane.lag = millis(words);
      case "is" -> lane.stage = Stage.valueOf(words.getLast());
      case "keeps-a-bid" -> lane.oldestBid = now;
      case "has-its-answer" -> lane.oldestBid = Long.MAX_VALUE;
      case "turns-away" -> lane.turnedAway.put(words.getLast(), now);
      case "stops-refusing" -> lane.refusedSale = null;
      case "keeps-refusing" -> lane.refusedSale = words.getLast();
      default -> throw new IllegalArgumentException("no such command: " + words);
    }
  }

  private void run(long millis) {
    for (long until = now + millis; now < until; ) {
      now += STEP;
      if (now >= commitAt) {
        commitAt = Long.MAX_VALUE;
        logged = proposed;
        leases.committed();
      }
      for (ScriptedLane lane : lanes) {
        if (now % HEARTBEAT == 0) {
          ask(lane.id);
        }
        lane.deliver(now);
      }
      leases.review(
          new Leases.Situation(
              now, now, leases.watermark(), outage, end, open, true, strained, mayBar),
          lanes.stream().map(lane -> lane.report).filter(Objects::nonNull).toList());
      if (end != NEVER && leases.watermark() >= end) {
        end = NEVER;
        say("the watermark passes the end");
      }
    }
  }

  @Override
  public void log(List<Gap> gaps, @Nullable LeaseTable table) {
    commitAt = now + commitMillis;
    for (Gap gap : gaps) {
      if (gap.sale().equals(Gap.EVERY_SALE) && now < outage.until() + Deadlines.RETURN) {
        outage = new Outage(outage.since(), now, outage.ownerBackAt());
      }
      say(
          "log a gap for %s, %s",
          gap.sale().equals(Gap.EVERY_SALE) ? "every sale" : gap.sale(),
          gap.since() == Gap.JUST_NOW ? "short" : "since " + seconds(gap.since()));
    }
    if (table != null
        && !table.equals(proposed)
        && withoutRefusals(table).equals(withoutRefusals(proposed))) {
      proposed = table;
    } else if (table != null
        && table.getLeasesList().stream().anyMatch(LeaseTable.Lease::getRevoked)
        && holders(table).equals(holders(proposed))) {
      proposed = table;
      say("log the revocation");
    } else if (table != null) {
      proposed = table;
      say(
          "log leases %s, strikes %s",
          holders(table),
          table.getProbationsList().stream()
              .map(p -> p.getGateway() + "=" + p.getStrikes())
              .toList());
    }
  }

  @Override
  public List<String> salesDueWithin(long millis) {
    return List.of();
  }

  @Override
  public Set<String> salesEndingWithin(long millis) {
    return due;
  }

  @Override
  public boolean isClosing(String sale) {
    return true;
  }

  @Override
  public boolean mayBeWaiting(String sale) {
    return true;
  }

  @Override
  public String houseOf(String sale) {
    return "house";
  }

  @Override
  public void ask(long lane) {
    lane(lane).heartbeat(now, leases.leaseOf(lane));
  }

  @Override
  public void tell(long lane) {
    if (open) {
      say("tell %s %s", lane(lane).name, leases.leaseOf(lane));
    }
    ask(lane);
  }

  @Override
  public void note(Leases.Event event, String gateway, String symptom) {
    say("%s %s: %s", gateway, event, symptom);
  }

  private static LeaseTable withoutRefusals(LeaseTable table) {
    LeaseTable.Builder plain = table.toBuilder().clearFaultAt();
    plain.getLeasesBuilderList().forEach(LeaseTable.Lease.Builder::clearRefusalsCountUntil);
    return plain.build();
  }

  private List<String> holders(LeaseTable table) {
    return table.getLeasesList().stream().map(lease -> lane(lease.getLane()).name).toList();
  }

  private ScriptedLane lane(long id) {
    return lanes.get(Math.toIntExact(id));
  }

  private ScriptedLane lane(String name) {
    return lanes.reversed().stream().filter(it -> it.name.equals(name)).findFirst().orElseThrow();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void say(String format, Object... values) {
    out.accept(seconds(now) + " " + String.format(format, values));
  }

  private static long millis(List<String> words) {
    return Math.round(Double.parseDouble(words.getLast()) * 1000);
  }

  private static String seconds(long millis) {
    return String.format(Locale.ROOT, "%.2f", (double) millis / 1000);
  }
}
