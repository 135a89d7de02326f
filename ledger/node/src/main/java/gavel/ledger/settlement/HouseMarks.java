package gavel.ledger.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.state.AccountsAddresses;
import gavel.directory.HouseRecords;
import gavel.directory.Shards;
import gavel.ports.HouseCalls;
import gavel.ports.HouseCalls.Target;
import gavel.ports.Loop;
import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.Epoch;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.FormerAccounts;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Shuts a recovery's lost owners out of the houses' own receivers, by {@link Marks}. Every house
 * that has one is sent them, since the shard may have lost all trace of its sales. So are its
 * former systems, which still take the charges of earlier lots.
 */
final class HouseMarks {
  private static final long REST_MILLIS = 3000;

  private record Receiver(String house, String url) {}

  private final AuctionMachine auction;
  private final Loop loop;
  private final Supplier<HouseRecords> directory;
  private final HouseCalls calls;
  private final HouseBooks books;
  private final LongSupplier wallTime;
  private final Set<Receiver> resting = new HashSet<>();

  /** For {@link #answered}: what stands in the way, or "" once it has booked its marks. */
  private final Map<Receiver, String> obstacles = new HashMap<>();

  /** From the bookings. Only these systems can have been sent a charge. */
  private List<HandOver> handOvers = List.of();

  /** Likewise. Their houses stay held until an admin says where the lost system's charges go. */
  private final Set<PresumedAddress> refuted = new HashSet<>();

  private long answered;

  HouseMarks(
      AuctionMachine auction,
      Loop loop,
      Supplier<HouseRecords> directory,
      HouseCalls calls,
      LongSupplier wallTime,
      HouseBooks books) {
    this.books = books;
    this.auction = auction;
    this.loop = loop;
    this.directory = directory;
    this.calls = calls;
    this.wallTime = wallTime;
  }

  /** The houses whose own receivers may have booked what bookings with these marks lack. */
  SortedSet<String> unshown(BooksGiven recovery, Reconcile given, int shard) {
    List<Settlement> marks = given.getMarksList();
    SortedMap<String, Endpoint> receivers = receivers();
    SortedSet<String> houses = new TreeSet<>(recovery.getHousesList());
    houses.addAll(receivers.keySet());
    if (!marks.isEmpty()) {
      handOvers = HandOver.among(marks);
      refuted.clear();
      for (String house : receivers.keySet()) {
        for (PresumedAddress it : PresumedAddress.after(changes(house))) {
          Settlement sent = Marks.of(recovery, shard, house, it.url());
          if (marks.contains(sent) && it.isRefutedBy(given.getHouseMarksList(), sent)) {
            refuted.add(it);
          }
        }
      }
    }
    receivers.forEach(
        (house, address) -> {
          if (!LostAddress.is(address)
              && refuted(house).isEmpty()
              && usedFormers(house).noneMatch(LostAddress::is)
              && awaited(house, address)
                  .allMatch(it -> marks.contains(Marks.of(recovery, shard, house, it.url)))) {
            houses.remove(house);
          }
        });
    return houses;
  }

  private Stream<Receiver> awaited(String house, Endpoint present) {
    return Stream.concat(Stream.of(present), usedFormers(house))
        .map(it -> new Receiver(house, it.getUrl()));
  }

  /** Those that a lost owner may have called, and that no admin has replaced. */
  private Stream<Endpoint> usedFormers(String house) {
    HouseState addresses = addresses(house);
    return handOvers.stream()
        .filter(it -> it.house().equals(house))
        .flatMap(it -> AccountsAddresses.formerAt(addresses, it.givenAt()).stream())
        .map(FormerAccounts::getAccounts)
        .filter(it -> !it.equals(addresses.getAccounts()));
  }

  private HouseState addresses(String house) {
    return AccountsAddresses.after(changes(house));
  }

  /** By the directory. Before format 5, no former address is called or can be replaced. */
  private List<HouseChange> changes(String house) {
    List<HouseChange> changes =
        auction.features().keepsFormerAddresses()
            ? directory.get().accountsChanges(house)
            : List.of();
    return changes.stream().map(HandOver::asCopied).toList();
  }

  /** Whether the hold must go on for a house's sake. */
  boolean areAwaited(BooksGiven given) {
    return !given.getHousesShown() && (given.getNamesHouses() || !receivers().isEmpty());
  }

  void drive(int shard, long token, BooksGiven given) {
    if (answered != given.getId()) {
      answered = given.getId();
      obstacles.clear();
    }
    receivers()
        .forEach(
            (house, present) ->
                Stream.concat(Stream.of(present), AccountsAddresses.inUse(addresses(house)))
                    .forEach(
                        it ->
                            send(
                                shard,
                                token,
                                given,
                                new Receiver(house, it.getUrl()),
                                it,
                                present)));
  }

  /** Why the bookings cannot have every house's marks yet, or "" before that is known. */
  String trouble() {
    SortedMap<String, Endpoint> receivers = receivers();
    for (var receiver : receivers.entrySet()) {
      String house = receiver.getKey();
      String atPresent =
          LostAddress.is(receiver.getValue())
              ? LostAddress.ADVICE
              : obstacles.getOrDefault(new Receiver(house, receiver.getValue().getUrl()), "");
      String obstacle = atPresent.isEmpty() ? atFormer(house, false) : atPresent;
      if (!obstacle.isEmpty()) {
        return Troubles.ofHouse(house, obstacle);
      }
    }
    boolean allBooked =
        receivers.entrySet().stream()
            .flatMap(it -> awaited(it.getKey(), it.getValue()))
            .allMatch(obstacles::containsKey);
    return !receivers.isEmpty() && allBooked ? Marks.AWAITS_EXPORT : "";
  }

  private Optional<PresumedAddress> refuted(String house) {
    return PresumedAddress.after(changes(house)).stream().filter(refuted::contains).findFirst();
  }

  /** Why a former system of a held house has not booked its marks, or "". */
  String atFormer(String house, boolean forAdmins) {
    Optional<PresumedAddress> wrong = refuted(house);
    if (wrong.isPresent()) {
      return Troubles.unfenced(
          "the former address " + wrong.get().name(),
          LostAddress.OF_FORMER + ", and the one given since is another system's");
    }
    for (Endpoint former : usedFormers(house).toList()) {
      String obstacle =
          LostAddress.is(former)
              ? LostAddress.OF_FORMER
              : obstacles.getOrDefault(new Receiver(house, former.getUrl()), "");
      if (!obstacle.isEmpty()) {
        return Troubles.unfenced(
            Troubles.nameOfFormer(addresses(house), former, forAdmins), obstacle);
      }
    }
    return "";
  }

  private void send(
      int shard, long token, BooksGiven given, Receiver to, Endpoint address, Endpoint present) {
    if (LostAddress.is(address) || !resting.add(to)) {
      return;
    }
    SettlementSink sink =
        calls.accounts(to.house, Target.of(address, present, wallTime.getAsLong()));
    shutOut(
        shard,
        token,
        given,
        to,
        sink,
        books.at(to.house, to.url).hearing(sink, outcome -> heard(given, to, sink, outcome)));
  }

  private void shutOut(
      int shard,
      long token,
      BooksGiven given,
      Receiver to,
      SettlementSink sink,
      Consumer<Outcome> done) {
    long time = wallTime.getAsLong();
    ByteString mark = Marks.of(given, shard, to.house, to.url).toByteString();
    Runnable ofShard = () -> sink.deliver(shard, token, time, mark, done);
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
        Marks.of(restore, Shards.DIRECTORY, to.house, to.url).toByteString(),
        outcome -> loop.execute(outcome == Outcome.BOOKED ? ofShard : () -> done.accept(outcome)));
  }

  private void heard(BooksGiven given, Receiver from, SettlementSink sink, Outcome outcome) {
    if (given.getId() == answered) {
      obstacles.put(
          from,
          switch (outcome) {
            case BOOKED -> "";
            case CONFLICT -> BooksCheck.MARK_REFUSED;
            case FENCED -> BooksCheck.EPOCH_TAKEN;
            case FAILED -> Troubles.failed(sink.lastFailure());
          });
    }
    loop.schedule(REST_MILLIS * 1_000_000, () -> resting.remove(from));
  }

  /**
   * Of the houses that are held. After a restore, the node's copy of the directory may not be whole
   * yet.
   */
  private SortedMap<String, Endpoint> receivers() {
    SortedMap<String, Endpoint> all = directory.get().accounts();
    auction.houses().all().entrySet().stream()
        .filter(house -> house.getValue().hasAccounts())
        .forEach(house -> all.putIfAbsent(house.getKey(), house.getValue().getAccounts()));
    BooksGiven given = auction.unconfirmedBooks();
    if (given != null) {
      all.keySet().removeAll(given.getIncompleteHousesList());
    }
    List<String> onlyHeld = auction.heldHouses().getHousesList();
    if (!onlyHeld.isEmpty()) {
      all.keySet().retainAll(onlyHeld);
    }
    return all;
  }
}
