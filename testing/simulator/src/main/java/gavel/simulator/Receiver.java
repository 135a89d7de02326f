package gavel.simulator;

import com.google.protobuf.ByteString;
import gavel.ledger.settlement.Marks;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The house's accounts system: it keeps ids for good, and refuses new ones under an old token. */
final class Receiver {
  enum Health {
    UP,
    DOWN,
    SLOW,
    LOSING_REPLIES
  }

  Health health = Health.UP;
  boolean isBundled = true;

  /** Hears which node's call has just made a booking, before that node does. */
  Consumer<String> onBooking = node -> {};

  /** The ids of the bookings that it was sent again. */
  final Set<String> repeated = new HashSet<>();

  private final World world;
  private final Evidence evidence;
  private final Map<String, Settlement> booked = new LinkedHashMap<>();
  private final Map<String, Settlement> marks = new HashMap<>();
  private final Map<Lot, Settlement> standing = new HashMap<>();
  private final Map<Lot, Settlement> byLot = new LinkedHashMap<>();
  private final Map<Integer, Long> latest = new HashMap<>();
  private final Map<Integer, Long> tokens = new HashMap<>();

  Receiver(World world, Evidence evidence) {
    this.world = world;
    this.evidence = evidence;
  }

  @Nullable Settlement bookingFor(Lot lot) {
    return byLot.get(lot);
  }

  OptionalLong latestBooking(int shard) throws IOException {
    if (health == Health.DOWN) {
      throw new IOException("no answer");
    }
    return isBundled ? OptionalLong.of(latest.getOrDefault(shard, 0L)) : OptionalLong.empty();
  }

  /** As if the charges had gone to a house's own receiver, which shares these books. */
  void forgetLatestBookings() {
    latest.clear();
  }

  List<Settlement> export() {
    return List.copyOf(booked.values());
  }

  int adjustments() {
    return booked.size() - byLot.size();
  }

  int bookings() {
    return byLot.size();
  }

  void deliver(String node, int shard, long token, ByteString body, Consumer<Outcome> done) {
    Health now = health;
    world.after(
        world.spread(1, now == Health.SLOW ? 4000 : 20),
        () -> {
          Outcome outcome = now == Health.DOWN ? Outcome.FAILED : book(node, shard, token, body);
          world.note(() -> "receiver: " + outcome + " to " + node + " with token " + token);
          world.after(
              world.spread(1, 20),
              () -> done.accept(now == Health.LOSING_REPLIES ? Outcome.FAILED : outcome));
        });
  }

  private Outcome book(String node, int shard, long token, ByteString body) {
    Settlement settlement = Messages.parse(Settlement.parser(), body);
    long highest = tokens.merge(shard, token, Math::max);
    if (Marks.isMark(settlement)) {
      Check.ONE_SETTLEMENT.require(
          marks.computeIfAbsent(settlement.getId(), _ -> settlement).equals(settlement),
          () -> "two bodies for the mark " + settlement);
      return token < highest ? Outcome.FENCED : Outcome.BOOKED;
    }
    Settlement known = booked.get(settlement.getId());
    if (known != null) {
      Check.ONE_SETTLEMENT.require(
          asTold(known).equals(asTold(settlement)),
          () -> "two bodies for one id: " + known + " and " + settlement);
      repeated.add(settlement.getId());
      return Outcome.BOOKED;
    }
    Lot lot = new Lot(settlement.getSale(), settlement.getLot());
    boolean isClose = settlement.getAdjusts().isEmpty();
    if (isClose) {
      evidence.closed(lot, settlement.getClosedAt());
    }
    if (token < highest) {
      return Outcome.FENCED;
    }
    booked.put(settlement.getId(), settlement);
    latest.merge(shard, settlement.getClosedAt(), Math::max);
    Check.ONE_SETTLEMENT.require(
        !isClose || byLot.put(lot, settlement) == null, () -> lot + " booked twice");
    standing.merge(
        lot,
        settlement,
        (old, next) -> next.getPublicSequence() > old.getPublicSequence() ? next : old);
    requireOneCharge(lot);
    onBooking.accept(node);
    return Outcome.BOOKED;
  }

  /** A real body has only the public sequence, if there is one. A resend changes the other. */
  private static Settlement asTold(Settlement sent) {
    return sent.getPublicSequence() == 0 ? sent : sent.toBuilder().clearSequence().build();
  }

  /** At no moment may two offerings of the same goods be charged for. */
  private void requireOneCharge(Lot lot) {
    int charges = 0;
    for (String id = lot.id().replace("-R", "");
        id.length() <= lot.id().length() || standing.containsKey(new Lot(lot.sale(), id));
        id += "-R") {
      Settlement owed = standing.get(new Lot(lot.sale(), id));
      charges += owed == null || owed.getBuyer().isEmpty() ? 0 : 1;
    }
    Check.ONE_SETTLEMENT.require(charges <= 1, () -> "the goods of " + lot + " are charged twice");
  }
}
