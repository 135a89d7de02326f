package gavel.directory;

import gavel.ports.CellNames;
import gavel.ports.Deadlines;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Targets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * What gateways have offered the directory's owner, and so where each cell's clients should go.
 * None of it is logged, and no list depends on an earlier one: a cell borrows gateways while its
 * own are short of room, and stops when they no longer are.
 */
final class Gateways {
  /** A cell keeps one part in this many of its capacity free, for those who are about to come. */
  private static final int RESERVE = 3;

  /** A cell with no gateway of its own borrows enough for its clients to outlive one. */
  private static final int LEAST_BORROWED = 2;

  /**
   * A full gateway keeps this part of its weight, so that a full cluster still shares its crowd.
   */
  private static final int FULL = 100;

  private record Heard(GatewayOffer offer, long at) {}

  private final DirectoryRecords records;
  private final NodeReports reports;
  private final LongSupplier clock;
  private final long since;
  private final Map<String, Heard> byName = new TreeMap<>();

  /** The last offers of those that have fallen silent. */
  private final Map<String, Heard> silent = new TreeMap<>();

  private final Map<String, Answer> answers = new HashMap<>();
  private long reviewedAt;

  Gateways(DirectoryRecords records, NodeReports reports, LongSupplier clock) {
    this.reports = reports;
    this.records = records;
    this.clock = clock;
    since = clock.getAsLong();
    reviewedAt = since;
  }

  Answer heard(GatewayOffer offer) {
    silent.remove(offer.getName());
    Heard last = byName.put(offer.getName(), new Heard(offer, clock.getAsLong()));
    if (last == null || last.offer.getCapacity() != offer.getCapacity()) {
      answers.clear();
    }
    review();
    return again().build();
  }

  /** Whether a gateway is at home in the cell. Without one, only guests let its lots close. */
  boolean serve(String cell) {
    review();
    return byName.values().stream().anyMatch(heard -> CellNames.meet(cell, heard.offer.getCell()));
  }

  Answer steer(String cell) {
    if (clock.getAsLong() - since < periodMillis() + Deadlines.PEER_CALL) {
      return ControlAnswers.unavailable("the directory's owner has yet to hear every gateway");
    }
    review();
    return answers.computeIfAbsent(
        cell, _ -> again().setTargets(targets(cell, open(cell))).build());
  }

  /**
   * A cell whose ledger nodes are silent too may only be cut off from here. Its own gateways then
   * still reach it, and those that are heard do not.
   */
  private List<GatewayOffer> open(String cell) {
    boolean isHeard =
        reports.statuses().values().stream()
            .anyMatch(node -> CellNames.meet(cell, node.getNode().getCell()));
    List<GatewayOffer> beyond =
        open(silent).stream().filter(offer -> offer.getCell().equals(cell)).toList();
    return isHeard || beyond.isEmpty() ? open(byName) : beyond;
  }

  private static List<GatewayOffer> open(Map<String, Heard> among) {
    return among.values().stream()
        .map(Heard::offer)
        .filter(offer -> offer.getCapacity() > 0 && !offer.getUrl().isEmpty())
        .toList();
  }

  /** The cell's own gateways, and as few others as make up its reserve. */
  static Targets targets(String cell, List<GatewayOffer> open) {
    Map<String, Long> weights = new TreeMap<>();
    List<GatewayOffer> lenders = new ArrayList<>();
    long lacking = 0;
    for (GatewayOffer offer : open) {
      if (CellNames.meet(cell, offer.getCell())) {
        weights.merge(offer.getUrl(), weight(offer, room(offer)), Long::sum);
        lacking -= spare(offer);
      } else {
        lenders.add(offer);
      }
    }
    int wanted = weights.isEmpty() ? LEAST_BORROWED : 0;
    // Each cell has its own order of lenders, so that two crowds seldom meet.
    lenders.sort(
        Comparator.<GatewayOffer, Boolean>comparing(offer -> spare(offer) <= 0)
            .thenComparing(offer -> offer.getCell().compareTo(cell) < 0)
            .thenComparing(GatewayOffer::getCell));
    // When the whole cluster is short of room, nobody's reserve is spared.
    boolean isShort =
        lenders.stream().mapToLong(offer -> Math.max(0, spare(offer))).sum() < lacking;
    for (GatewayOffer offer : lenders) {
      if (isShort) {
        weights.merge(offer.getUrl(), weight(offer, room(offer)), Long::sum);
      } else if (wanted-- > 0 || (lacking > 0 && spare(offer) > 0)) {
        weights.merge(offer.getUrl(), weight(offer, spare(offer)), Long::sum);
        lacking -= spare(offer);
      }
    }
    Targets.Builder targets = Targets.newBuilder();
    weights.forEach(
        (url, weight) ->
            targets.addTargetsBuilder().setUrl(url).setWeight(Math.clamp(weight, 1, 1 << 30)));
    return targets.build();
  }

  private static long room(GatewayOffer offer) {
    return Math.max(0, offer.getCapacity() - offer.getClients());
  }

  /** Its room beyond its own reserve, which is negative if it has less. */
  private static long spare(GatewayOffer offer) {
    return room(offer) - offer.getCapacity() / RESERVE;
  }

  private static long weight(GatewayOffer offer, long room) {
    return Math.max(room, offer.getCapacity() / FULL);
  }

  /** A few times in each period, forgets the silent and lets the lists be made afresh. */
  private void review() {
    long now = clock.getAsLong();
    long period = periodMillis();
    if (now - reviewedAt >= period / 4) {
      reviewedAt = now;
      byName.values().stream()
          .filter(heard -> now - heard.at > 2 * period + Deadlines.PEER_CALL)
          .forEach(heard -> silent.put(heard.offer.getName(), heard));
      silent.keySet().forEach(byName::remove);
      silent.values().removeIf(heard -> now - heard.at > Deadlines.FORGOTTEN);
      answers.clear();
    }
  }

  private Answer.Builder again() {
    return Answer.newBuilder().setAgainMs(Math.toIntExact(periodMillis()));
  }

  /** As with reports, the owner hears about 200 offers a second at most. */
  private long periodMillis() {
    return Math.max(Deadlines.OFFER, 5L * Math.max(byName.size(), records.nodes().size()));
  }
}
