package gavel.ledger.settlement;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.house.HouseDesk;
import gavel.auction.state.AccountsAddresses;
import gavel.directory.HouseRecords;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.services.Services;
import gavel.ports.HouseCalls.Target;
import gavel.ports.SettlementSink;
import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.LostAddress;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.HouseState;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Makes a {@link HandOver} when a shard first has a settlement for a house's address. The address
 * must be archived, since a restore from the archive reads no books. The house's receiver books the
 * mark before the cluster's, or a recovery would ask for the export of a mistyped URL.
 */
final class HandOvers {
  private record Address(String house, Endpoint endpoint) {}

  private final HouseDesk houses;
  private final Replica replica;
  private final Services services;
  private final BooksWatch books;

  /** An index by which the log has each. */
  private final Map<Address, Long> copied = new HashMap<>();

  private final Map<Address, Attempt> attempts = new HashMap<>();
  private final Map<Address, String> obstacles = new HashMap<>();

  HandOvers(HouseDesk houses, Replica replica, Services services, BooksWatch books) {
    this.houses = houses;
    this.replica = replica;
    this.services = services;
    this.books = books;
  }

  /** Notes when each of these came, and forgets all others. */
  void follow(List<Destination> destinations) {
    Set<Address> inUse = destinations.stream().map(HandOvers::addressOf).collect(toSet());
    inUse.forEach(it -> copied.putIfAbsent(it, replica.state().index()));
    copied.keySet().retainAll(inUse);
    obstacles.keySet().retainAll(inUse);
  }

  private static Address addressOf(Destination to) {
    return new Address(to.house(), to.address());
  }

  boolean isMade(Destination to) {
    return to.isClusters() || AccountsAddresses.isHandedOver(houses.of(to.house()), to.address());
  }

  /** Tells {@code then} whether the attempt succeeded. Calls meanwhile share that attempt. */
  void attempt(Owner owner, Destination to, Consumer<Boolean> then) {
    Attempt attempt = attempts.computeIfAbsent(addressOf(to), it -> new Attempt(owner, it));
    attempt.waiting.add(then);
    if (attempt.waiting.size() == 1) {
      services.loop().execute(attempt::tellHouse);
    }
  }

  /** Why the last attempt failed, or "". */
  String obstacle(Destination to) {
    return isMade(to) ? "" : obstacles.getOrDefault(addressOf(to), "");
  }

  private final class Attempt {
    final List<Consumer<Boolean>> waiting = new ArrayList<>();

    private final Owner owner;
    private final Address key;
    private final String house;
    private final Endpoint address;

    Attempt(Owner owner, Address key) {
      this.owner = owner;
      this.key = key;
      house = key.house;
      address = key.endpoint;
    }

    void tellHouse() {
      if (LostAddress.is(address)) {
        end(LostAddress.OF_FORMER);
        return;
      }
      if (address.getRevision() > 0
          && address.equals(houses.of(house).getAccounts())
          && services.houseRecords().get().hasAccountsSince(house, address.getRevision() + 1)) {
        end("its settlements wait until its newest address is copied");
        return;
      }
      if (!copied.containsKey(key)
          || copied.get(key) > services.archived().apply(replica).index()) {
        end("its settlements wait until its new address is archived");
        return;
      }
      HouseState state = houses.of(house);
      Deque<HandOver> owed = new ArrayDeque<>(List.of(HandOver.to(house, address)));
      if (state.hasResentSince()) {
        HouseRecords directory = services.houseRecords().get();
        if (!directory.hasAccountsSince(house, address.getRevision())) {
          end("its settlements wait until this ledger's copy of the directory has its address");
          return;
        }
        owed.addAll(HandOver.resentTo(address, state, directory.accountsChanges(house)));
      }
      tellHouse(owed);
    }

    private void tellHouse(Deque<HandOver> owed) {
      Target target = Target.of(address, houses.of(house).getAccounts(), replica.wallTime());
      SettlementSink own = services.houseCalls().accounts(house, target);
      HandOver first = owed.remove();
      Consumer<Outcome> heard =
          ifBooked(own, "", owed.isEmpty() ? this::tellCluster : () -> tellHouse(owed));
      send(own, first, outcome -> services.loop().execute(() -> heard.accept(outcome)));
    }

    /** A restore or a resend makes every shard forget, so none vouches for other books. */
    private boolean isMadeByAnotherShard() {
      return services.replicas().get().stream()
          .anyMatch(
              it ->
                  it.state().machine() instanceof AuctionMachine other
                      && AccountsAddresses.isHandedOver(other.houses().of(house), address));
    }

    private void tellCluster() {
      if (isMadeByAnotherShard()) {
        log();
        return;
      }
      String waitsFor = "the cluster's receiver must first book the hand-over to this house, but ";
      send(
          services.accounts(),
          HandOver.to(house, address),
          books.hearing(services.accounts(), ifBooked(services.accounts(), waitsFor, this::log)));
    }

    private void log() {
      var command = HouseCommand.newBuilder();
      command.getHandedOverBuilder().setHouse(house).setRevision(address.getRevision());
      owner.enqueue(
          HouseDesk.command(command),
          (status, _) -> end(status == Status.OK ? "" : "the hand-over has yet to be logged"));
    }

    private void send(SettlementSink sink, HandOver handOver, Consumer<Outcome> done) {
      ByteString mark = handOver.mark().toByteString();
      sink.deliver(owner.shard(), owner.fencingToken(), replica.wallTime(), mark, done);
    }

    private Consumer<Outcome> ifBooked(SettlementSink sink, String waitsFor, Runnable next) {
      return outcome -> {
        switch (outcome) {
          case BOOKED -> next.run();
          case CONFLICT -> end(waitsFor + "the receiver answers 422 to a mark");
          case FENCED -> end(waitsFor + Troubles.FENCED);
          case FAILED -> end(waitsFor + Troubles.failed(sink.lastFailure()));
        }
      };
    }

    private void end(String obstacle) {
      attempts.remove(key);
      obstacles.put(key, obstacle);
      waiting.forEach(then -> then.accept(obstacle.isEmpty()));
    }
  }
}
