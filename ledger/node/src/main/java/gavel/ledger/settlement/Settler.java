package gavel.ledger.settlement;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.settlement.DeliveryHolds;
import gavel.auction.settlement.SettlementCommands;
import gavel.auction.state.AccountsAddresses;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.HouseCalls;
import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.LostAddress;
import gavel.protocol.auction.BooksGiven;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseState;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delivers an owner's pending settlements until the receiver books them, then logs that. */
public final class Settler {
  private static final Logger LOG = LoggerFactory.getLogger(Settler.class);

  private final AuctionMachine auction;
  private final Replica replica;
  private final Services services;

  /** The cluster's receiver is first. */
  private List<Destination> destinations;

  private final BooksCheck booksCheck;
  private final DeliveryHolds deliveryHolds;
  private final BooksWatch books;
  private final HouseBooks houseBooks;
  private final FenceProbe fenceProbe;
  private final HandOvers handOvers;
  private List<Long> booked = new ArrayList<>();
  private boolean confirming;
  private boolean logging;

  private long disputesEnded;
  private long houseChanges = -1;

  /** Later settlements wait for the archive. */
  private long settleable;

  public Settler(AuctionMachine auction, Replica replica, Services services) {
    this.auction = auction;
    this.replica = replica;
    this.services = services;
    deliveryHolds = auction.deliveryHolds();
    books =
        new BooksWatch(
            deliveryHolds,
            services.loop(),
            SettlementCommands.CLUSTERS_RECEIVER,
            replica::wallTime);
    destinations = List.of(destination("", Endpoint.getDefaultInstance(), books));
    houseBooks = new HouseBooks(auction, services.loop(), replica::wallTime);
    booksCheck = new BooksCheck(auction, services, replica::wallTime, books, houseBooks);
    fenceProbe = new FenceProbe(deliveryHolds, services, replica::wallTime);
    handOvers = new HandOvers(auction.houses(), replica, services, books);
  }

  private Destination destination(String house, Endpoint address, BooksWatch watch) {
    var window =
        new DeliveryWindow(
            services.random(),
            this::archivedSettlements,
            pending -> goesTo(pending, house, address),
            deliveryHolds::mustWait);
    return new Destination(house, address, window, new Troubles(), watch);
  }

  private boolean goesTo(Settlement pending, String house, Endpoint address) {
    return auction.houses().receiverOf(pending).equals(house)
        && (house.isEmpty() || auction.houses().addressOf(pending).equals(address));
  }

  public void created() {
    replica.wake();
  }

  public void reconciled() {
    logged(List.of());
    replica.wake();
  }

  private List<Settlement> archivedSettlements(long after, int max) {
    return auction.pendingSettlements(after, after < settleable ? max : 0).stream()
        .takeWhile(settlement -> settlement.getSequence() <= settleable)
        .toList();
  }

  public void drive(Owner owner) {
    followHouses();
    if (auction.lastSettlement() > settleable) {
      long archived =
          Math.min(auction.lastSettlement(), services.archived().apply(replica).settlements());
      if (archived > settleable) {
        settleable = archived;
        destinations.forEach(destination -> destination.window().created());
      }
    }
    booksCheck.drive(owner);
    watchBooks(owner);
    fenceProbe.drive(owner);
    if (disputesEnded != deliveryHolds.disputesEnded()) {
      disputesEnded = deliveryHolds.disputesEnded();
      reconciled();
    }
    if ((!booked.isEmpty() || books.hasNews()) && !logging) {
      List<Long> sequences = booked;
      booked = new ArrayList<>();
      logging = true;
      owner.enqueue(
          books.settled(sequences),
          (_, _) -> {
            logging = false;
            logged(sequences);
          });
    }
    // While the books are awaited they must not change, or they would seem to be incomplete.
    if (!confirming && !auction.awaitsBooks() && hasWork() && isStillArchived()) {
      // An owner that has been replaced, and does not know it yet, fails this read.
      confirming = true;
      owner.read(
          () -> ByteString.EMPTY,
          (status, _) -> {
            confirming = false;
            if (status == Status.OK && isStillArchived()) {
              long time = replica.wallTime();
              for (Destination destination : destinations) {
                destination.window().take().forEach(it -> deliver(owner, destination, it, time));
              }
            }
          });
    }
  }

  /** The houses' positions are logged ahead of the entry that settles the lots. */
  private void watchBooks(Owner owner) {
    for (Destination to : destinations) {
      if (!LostAddress.is(to.address())) {
        to.books().drive(owner.shard(), owner.fencingToken(), () -> sink(to, replica.wallTime()));
      }
    }
    houseBooks.logPositions(owner);
  }

  /** An archive that is lost or replaced no longer has what it had. */
  private boolean isStillArchived() {
    return services.mayCallReceiver().test(replica)
        && services.archived().apply(replica).settlements() >= settleable;
  }

  private void followHouses() {
    if (houseChanges != auction.houses().changes()) {
      houseChanges = auction.houses().changes();
      Map<String, List<Destination>> before =
          destinations.stream().collect(Collectors.groupingBy(Destination::house));
      destinations = new ArrayList<>(List.of(destinations.getFirst()));
      for (var house : auction.houses().all().entrySet()) {
        List<Destination> known = before.getOrDefault(house.getKey(), List.of());
        AccountsAddresses.inUse(house.getValue())
            .forEach(it -> destinations.add(keptOrNew(known, house.getKey(), it)));
      }
      handOvers.follow(destinations);
    }
  }

  /** An address that gains charges has a new revision, and so a window that starts afresh. */
  private Destination keptOrNew(List<Destination> known, String house, Endpoint address) {
    return known.stream()
        .filter(it -> it.address().equals(address))
        .findFirst()
        .orElseGet(() -> destination(house, address, houseBooks.at(house, address.getUrl())));
  }

  private boolean hasWork() {
    boolean any = false;
    for (Destination destination : destinations) {
      any |= destination.window().hasWork(services.loop().millis());
    }
    return any;
  }

  private void logged(List<Long> sequences) {
    destinations.forEach(destination -> destination.window().logged(sequences));
  }

  /** The houses whose own receivers may have booked what bookings with these marks lack. */
  public Set<String> unshownHouses(BooksGiven recovery, Reconcile marks) {
    return booksCheck.houses.unshown(recovery, marks, replica.shard());
  }

  /**
   * Whether this node's copy of the directory has heard of each hand-over in these books, and of
   * each lost address that is set aside for want of marks.
   */
  public boolean knowsOfHandOvers(Reconcile given) {
    return HandOver.among(given.getMarksList()).stream()
            .allMatch(
                it -> services.houseRecords().get().hasAccountsSince(it.house(), it.revision()))
        && given.getToConfirm().getIncompleteHousesList().stream()
            .map(it -> services.houseRecords().get().accountsChanges(it))
            .allMatch(it -> PresumedAddress.setAside(it, replica.wallTime()).isEmpty());
  }

  /** Why a house's own receivers are not booking, or "". It names URLs, so it is for admins. */
  public String trouble(String house) {
    return Stream.concat(
            Stream.of(auction.holdsHouse(house) ? booksCheck.houses.atFormer(house, true) : ""),
            destinations.stream()
                .filter(it -> it.house().equals(house))
                .flatMap(it -> Stream.of(it.books().loss(), trouble(it, true))))
        .filter(trouble -> !trouble.isEmpty())
        .distinct()
        .collect(Collectors.joining("; "));
  }

  private String trouble(Destination to, boolean forAdmins) {
    HouseState house = auction.houses().of(to.house());
    boolean isPresent = to.address().equals(house.getAccounts());
    if (isPresent && LostAddress.is(to.address())) {
      return LostAddress.ADVICE;
    }
    String trouble =
        handOvers.obstacle(to).isEmpty() && !LostAddress.is(to.address())
            ? to.troubles()
                .describe(auction::isDelivered, sink(to, replica.wallTime()).lastFailure())
            : handOvers.obstacle(to);
    return trouble.isEmpty() || isPresent
        ? trouble
        : Troubles.atFormer(Troubles.nameOfFormer(house, to.address(), forAdmins), trouble);
  }

  /** Why settlements are not being booked, or "". */
  public String trouble() {
    if (auction.awaitsBooks()) {
      return booksCheck.trouble();
    }
    String held = auction.heldHouses().getHousesCount() == 0 ? "" : booksCheck.houses.trouble();
    return Stream.of(
            destinations.stream().map(it -> it.books().loss()),
            Stream.of(held),
            destinations.stream().map(it -> Troubles.ofHouse(it.house(), trouble(it, false))))
        .flatMap(Function.identity())
        .filter(trouble -> !trouble.isEmpty())
        .distinct()
        .collect(Collectors.joining("; "));
  }

  private SettlementSink sink(Destination destination, long time) {
    if (destination.isClusters()) {
      return services.accounts();
    }
    Endpoint present = auction.houses().of(destination.house()).getAccounts();
    return services
        .houseCalls()
        .accounts(destination.house(), HouseCalls.Target.of(destination.address(), present, time));
  }

  private void deliver(Owner owner, Destination destination, Settlement settlement, long time) {
    if (!goesTo(settlement, destination.house(), destination.address())) {
      delivered(owner, destination, settlement, Outcome.FAILED);
      return;
    }
    if (auction.houses().isBookedElsewhere(settlement)) {
      delivered(owner, destination, settlement, Outcome.BOOKED);
      return;
    }
    if (handOvers.isMade(destination)) {
      post(owner, destination, settlement, time);
      return;
    }
    handOvers.attempt(
        owner,
        destination,
        made -> {
          if (made) {
            deliver(owner, destination, settlement, replica.wallTime());
          } else {
            delivered(owner, destination, settlement, Outcome.FAILED);
          }
        });
  }

  private void post(Owner owner, Destination destination, Settlement settlement, long time) {
    Consumer<Outcome> done = outcome -> delivered(owner, destination, settlement, outcome);
    SettlementSink sink = sink(destination, time);
    sink.deliver(
        replica.shard(),
        owner.fencingToken(),
        time,
        settlement.toByteString(),
        destination.books().presumedBy(settlement),
        destination.books().hearing(sink, done));
  }

  private void delivered(
      Owner owner, Destination destination, Settlement settlement, Outcome outcome) {
    DeliveryWindow window = destination.window();
    long sequence = settlement.getSequence();
    long now = services.loop().millis();
    if (destination.troubles().note(settlement, outcome) && outcome == Outcome.FENCED) {
      LOG.atWarn()
          .addKeyValue("shard", replica.shard())
          .log("the receiver has seen a higher token for this shard, and takes nothing from it");
    }
    switch (outcome) {
      case BOOKED -> {
        booked.add(sequence);
        window.booked(sequence);
      }
      case CONFLICT -> {
        LOG.atError()
            .addKeyValue("settlement", settlement.getId())
            .log("the receiver has booked this id with a different body");
        window.conflicted(sequence, now);
        if (deliveryHolds.isUndisputed(settlement)) {
          owner.enqueue(SettlementCommands.refused(sequence), (_, _) -> {});
        }
      }
      case FENCED, FAILED -> window.failed(sequence, now);
    }
    replica.wake();
  }
}
