package gavel.directory;

import gavel.ports.CellNames;
import gavel.ports.Deadlines;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Steer;
import gavel.protocol.directory.Targets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * What gateways have offered the directory's owner, and so where each cell's clients should go.
 * None of it is logged.
 */
final class Gateways {
  /** A list is in use until about this many periods after the offers that it was made from. */
  private static final int PERIODS_AHEAD = 2;

  private record Heard(GatewayOffer offer, long at, long coming) {}

  private final DirectoryRecords records;
  private final NodeReports reports;
  private final LongSupplier clock;
  private final long since;
  private final Map<String, Heard> byName = new TreeMap<>();

  /** The last offers of those that have fallen silent. */
  private final Map<String, Heard> silent = new TreeMap<>();

  /** Each region has a pool of its own. */
  private final Map<String, Broadcasters> pools = new TreeMap<>();

  private final Map<Steer, Answer> answers = new HashMap<>();
  private long reviewedAt;

  Gateways(DirectoryRecords records, NodeReports reports, LongSupplier clock) {
    this.reports = reports;
    this.records = records;
    this.clock = clock;
    since = clock.getAsLong();
    reviewedAt = since;
  }

  Answer heard(GatewayOffer offer) {
    long now = clock.getAsLong();
    if (offer.hasBroadcasterUrl()) {
      Broadcasters broadcasters = poolIn(offer.getRegion());
      broadcasters.heard(offer, now);
      review();
      return again().setSurplus(isInformed() ? broadcasters.surplus(offer) : 0).build();
    }
    silent.remove(offer.getName());
    long period = periodMillis();
    Heard last = byName.get(offer.getName());
    long coming =
        last == null
            ? 0
            : Math.max(0, offer.getClients() - last.offer.getClients())
                * period
                * PERIODS_AHEAD
                / Math.max(period, now - last.at);
    byName.put(offer.getName(), new Heard(offer, now, coming));
    if (last == null || (last.offer.getCapacity() == 0) != (offer.getCapacity() == 0)) {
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

  Answer steer(Steer steer) {
    if (!isInformed()) {
      return ControlAnswers.unavailable("the directory's owner has yet to hear every gateway");
    }
    review();
    return steer.getPool()
        ? again().setTargets(pool(steer.getRegion())).build()
        : answers.computeIfAbsent(steer, it -> again().setTargets(targets(it)).build());
  }

  private boolean isInformed() {
    return clock.getAsLong() - since >= periodMillis() + Deadlines.PEER_CALL;
  }

  private Broadcasters poolIn(String region) {
    return pools.computeIfAbsent(region, _ -> new Broadcasters());
  }

  /** A guest that is near serves a bidder better than a far gateway of the sale's own cell. */
  private Targets.Builder targets(Steer steer) {
    boolean hasPool = poolIn(steer.getRegion()).pool().getMembersCount() > 0;
    List<Lending.Gateway> open =
        open(steer.getCell()).stream().map(it -> hasPool ? it.besideBroadcasters() : it).toList();
    List<Lending.Gateway> near =
        open.stream().filter(it -> it.offer().getRegion().equals(steer.getRegion())).toList();
    Targets.Builder targets =
        Lending.targets(
            steer.getCell(), near.isEmpty() || steer.getRegion().isEmpty() ? open : near)
            .toBuilder();
    return poolIn(steer.getRegion()).running() > 0 ? targets.setHasBroadcasters(true) : targets;
  }

  /** It has aged since the last review, and is said to have had so much more life. */
  private Targets.Builder pool(String region) {
    long askers =
        byName.values().stream().filter(it -> it.offer.getRegion().equals(region)).count();
    return Targets.newBuilder()
        .setPool(
            poolIn(region).pool().toBuilder()
                .setGateways((int) askers)
                .setLifeMs(Math.toIntExact(periodMillis() + clock.getAsLong() - reviewedAt)));
  }

  /**
   * A cell whose ledger nodes are silent too may only be cut off from here. Its own gateways then
   * still reach it, and those that are heard do not.
   */
  private List<Lending.Gateway> open(String cell) {
    boolean isHeard =
        reports.statuses().values().stream()
            .anyMatch(node -> CellNames.meet(cell, node.getNode().getCell()));
    List<Lending.Gateway> beyond =
        open(silent).stream().filter(it -> it.offer().getCell().equals(cell)).toList();
    return isHeard || beyond.isEmpty() ? open(byName) : beyond;
  }

  private static List<Lending.Gateway> open(Map<String, Heard> among) {
    return among.values().stream()
        .filter(it -> it.offer.getCapacity() > 0 && !it.offer.getUrl().isEmpty())
        .map(it -> new Lending.Gateway(it.offer, it.coming))
        .toList();
  }

  /** A few times in each period, forgets the silent and lets the lists be made afresh. */
  private void review() {
    long now = clock.getAsLong();
    long period = periodMillis();
    if (now - reviewedAt >= period / 4) {
      reviewedAt = now;
      long silence = 2 * period + Deadlines.PEER_CALL;
      pools.values().forEach(pool -> pool.review(now, silence));
      byName.values().stream()
          .filter(heard -> now - heard.at > silence)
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
    int offering = byName.size() + pools.values().stream().mapToInt(Broadcasters::running).sum();
    return Math.max(Deadlines.OFFER, 5L * Math.max(offering, records.nodes().size()));
  }
}
