package gavel.ledger.houses;

import gavel.auction.AuctionMachine;
import gavel.directory.Shards;
import gavel.ledger.owning.AuctionOwner;
import gavel.ledger.replication.Owner;
import gavel.ledger.replication.Replica;
import gavel.ledger.replication.Replicas;
import gavel.ledger.services.Services;
import gavel.ports.Link;
import gavel.protocol.LostAddress;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.HouseCaller;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseChange;
import gavel.protocol.wire.Message;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * What the owners on a node do for their houses. It runs on a timer of its own, so that it adds
 * nothing to the turn in which a bid is logged.
 */
public final class HouseWork {
  private static final long TICK_MILLIS = 50;
  private static final long CALLER_MILLIS = 200;

  private record Owned(Owner owner, HouseCopier copier) {}

  private final Replicas replicas;
  private final Services services;
  private final RehearsalGuard guard;
  private final Map<Integer, Owned> byShard = new TreeMap<>();
  private boolean recording;

  public HouseWork(Replicas replicas, Services services, RehearsalGuard guard) {
    this.guard = guard;
    this.replicas = replicas;
    this.services = services;
  }

  public void start() {
    services.loop().every(TICK_MILLIS, this::tick);
    services.loop().every(CALLER_MILLIS, this::recordCaller);
  }

  /** Refuses a change whose URL this node would never call, and returns whether it did. */
  public boolean refuses(Link link, Control control) {
    HouseChange change = control.getAsk().getChangeHouse();
    Endpoint given =
        change.hasAccounts() ? change.getAccounts() : change.getWebhook().getEndpoint();
    boolean givesUrl =
        (change.hasAccounts() && !LostAddress.is(given)) || change.getWebhook().hasEndpoint();
    String refusal = givesUrl ? services.houseCalls().refusal(given.getUrl()) : null;
    if (refusal != null) {
      var answer = Answer.newBuilder().setStatus(Answer.Status.REFUSED).setDetail(refusal);
      var back = Control.newBuilder().setId(control.getId()).setAnswer(answer);
      link.send(Message.newBuilder().setControl(back).build());
    }
    return refusal != null;
  }

  private void tick() {
    byShard.values().removeIf(owned -> !isCurrent(owned.owner()));
    for (Replica replica : replicas.all()) {
      if (replica.owner() instanceof AuctionOwner owner
          && owner.isEstablished()
          && owner.auction().houses().isOpen()) {
        byShard.computeIfAbsent(replica.shard(), _ -> begin(replica, owner)).copier().tick();
      }
    }
  }

  private void recordCaller() {
    Replica directory = replicas.get(Shards.DIRECTORY);
    Owner owner = directory == null ? null : directory.owner();
    HouseCaller caller = owner == null || recording ? null : guard.unrecorded();
    if (owner != null && caller != null && owner.isEstablished()) {
      recording = true;
      var change = Change.newBuilder().setHouseCaller(caller).build();
      owner.enqueue(change.toByteString(), (_, _) -> recording = false);
    }
  }

  /** A recovered shard sends no event until its history has been settled with the books. */
  private Owned begin(Replica replica, AuctionOwner owner) {
    AuctionMachine auction = owner.auction();
    Predicate<String> mayCall =
        house -> isCurrent(owner) && !auction.holdsHouse(house) && hasPresentState(auction, house);
    BooleanSupplier seesArchive = () -> services.mayCallReceiver().test(replica);
    var couriers =
        new Couriers(auction.houses(), services, replica::wallTime, mayCall, seesArchive);
    return new Owned(owner, new HouseCopier(owner, auction.houses(), services, couriers));
  }

  /** A shard that is new to a house passes through all its former webhooks as it copies it. */
  private boolean hasPresentState(AuctionMachine auction, String house) {
    long newest = services.houseRecords().get().revisions().getOrDefault(house, 0L);
    return auction.houses().of(house).getRevision() >= newest;
  }

  private boolean isCurrent(Owner owner) {
    Replica replica = replicas.get(owner.shard());
    return replica != null && owner.equals(replica.owner());
  }
}
