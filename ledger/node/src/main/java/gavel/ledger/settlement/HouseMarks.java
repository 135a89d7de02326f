package gavel.ledger.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.AccountsAddresses;
import gavel.directory.Shards;
import gavel.ledger.Services;
import gavel.ledger.requests.Owner;
import gavel.ports.HouseCalls.Target;
import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.Epoch;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import gavel.protocol.house.Endpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Shuts a recovery's lost owners out of the houses' own receivers, by {@link Marks}. Every house
 * that has one is sent them, since the shard may have lost all trace of its sales.
 */
final class HouseMarks {
  private static final long REST_MILLIS = 3000;

  private final AuctionMachine auction;
  private final Services services;
  private final LongSupplier wallTime;
  private final Set<String> resting = new HashSet<>();

  /**
   * By house, for {@link #answered}: what stands in the way, or "" once it has booked its marks.
   */
  private final Map<String, String> obstacles = new HashMap<>();

  private long answered;

  HouseMarks(AuctionMachine auction, Services services, LongSupplier wallTime) {
    this.auction = auction;
    this.services = services;
    this.wallTime = wallTime;
  }

  /** The houses whose own receivers may have booked what bookings with these marks lack. */
  SortedSet<String> unshown(BooksGiven recovery, List<Settlement> marks, int shard) {
    SortedMap<String, Endpoint> receivers = receivers();
    SortedSet<String> houses = new TreeSet<>(recovery.getHousesList());
    houses.addAll(receivers.keySet());
    receivers.forEach(
        (house, address) -> {
          if (!LostAddress.is(address) && marks.contains(Marks.of(recovery, shard, house))) {
            houses.remove(house);
          }
        });
    return houses;
  }

  /** Whether the hold must go on for a house's sake. */
  boolean areAwaited(BooksGiven given) {
    return !given.getHousesShown() && (given.getNamesHouses() || !receivers().isEmpty());
  }

  void drive(Owner owner, BooksGiven given) {
    if (answered != given.getId()) {
      answered = given.getId();
      obstacles.clear();
    }
    receivers()
        .forEach(
            (house, endpoint) -> {
              if (!LostAddress.is(endpoint) && resting.add(house)) {
                sendToFormer(owner, given, house, endpoint);
                send(owner, given, house, endpoint);
              }
            });
  }

  /** Why the bookings cannot have every house's marks yet, or "" before that is known. */
  String trouble() {
    SortedMap<String, Endpoint> receivers = receivers();
    Set<String> houses = receivers.keySet();
    for (var receiver : receivers.entrySet()) {
      String house = receiver.getKey();
      String obstacle =
          LostAddress.is(receiver.getValue())
              ? LostAddress.ADVICE
              : obstacles.getOrDefault(house, "");
      if (!obstacle.isEmpty()) {
        return Troubles.ofHouse(house, obstacle);
      }
    }
    return !houses.isEmpty() && obstacles.keySet().containsAll(houses) ? Marks.AWAITS_EXPORT : "";
  }

  private void send(Owner owner, BooksGiven given, String house, Endpoint endpoint) {
    SettlementSink sink = sink(house, endpoint);
    shutOut(
        owner,
        given,
        house,
        sink,
        outcome -> services.loop().execute(() -> heard(given, house, sink, outcome)));
  }

  /**
   * A former system may be gone for good, so nothing waits for it. Its marks have other ids, so
   * that its export cannot pass for the present one's.
   */
  private void sendToFormer(Owner owner, BooksGiven given, String house, Endpoint present) {
    AccountsAddresses.inUse(auction.houses().of(house))
        .filter(it -> !LostAddress.is(it) && !it.getUrl().equals(present.getUrl()))
        .forEach(it -> shutOut(owner, given, house + "\0former", sink(house, it), _ -> {}));
  }

  private SettlementSink sink(String house, Endpoint endpoint) {
    return services.houseCalls().accounts(house, Target.of(endpoint, wallTime.getAsLong()));
  }

  private void shutOut(
      Owner owner, BooksGiven given, String house, SettlementSink sink, Consumer<Outcome> done) {
    long time = wallTime.getAsLong();
    ByteString mark = Marks.of(given, owner.shard(), house).toByteString();
    Runnable ofShard = () -> sink.deliver(owner.shard(), owner.fencingToken(), time, mark, done);
    if (!given.getRestored() && !given.hasRestore()) {
      ofShard.run();
      return;
    }
    // The lost cluster may have had shards that this one lacks.
    BooksGiven restore = given.getRestored() ? given : given.getRestore();
    sink.deliver(
        Shards.DIRECTORY,
        Epoch.start(restore.getEpoch()),
        time,
        Marks.of(restore, Shards.DIRECTORY, house).toByteString(),
        outcome ->
            services
                .loop()
                .execute(outcome == Outcome.BOOKED ? ofShard : () -> done.accept(outcome)));
  }

  private void heard(BooksGiven given, String house, SettlementSink sink, Outcome outcome) {
    if (given.getId() == answered) {
      obstacles.put(
          house,
          switch (outcome) {
            case BOOKED -> "";
            case CONFLICT -> BooksCheck.MARK_REFUSED;
            case FENCED -> BooksCheck.EPOCH_TAKEN;
            case FAILED -> Troubles.failed(sink.lastFailure());
          });
    }
    services.loop().schedule(REST_MILLIS * 1_000_000, () -> resting.remove(house));
  }

  /**
   * Of the houses that are held. After a restore, the node's copy of the directory may not be whole
   * yet.
   */
  private SortedMap<String, Endpoint> receivers() {
    SortedMap<String, Endpoint> all = services.houseRecords().get().accounts();
    auction.houses().all().entrySet().stream()
        .filter(house -> house.getValue().hasAccounts())
        .forEach(house -> all.putIfAbsent(house.getKey(), house.getValue().getAccounts()));
    List<String> onlyHeld = auction.heldHouses().getHousesList();
    if (!onlyHeld.isEmpty()) {
      all.keySet().retainAll(onlyHeld);
    }
    return all;
  }
}
