package gavel.auction.house;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.state.Access;
import gavel.auction.state.Code;
import gavel.auction.state.Description;
import gavel.auction.state.Houses;
import gavel.auction.state.Keys;
import gavel.auction.state.Sale;
import gavel.auction.state.StoredBytes;
import gavel.auction.state.Strikes;
import gavel.auction.state.WorkingSet;
import gavel.auction.view.EventFeed;
import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.CommandRecord;
import gavel.protocol.auction.store.LoggedEvent;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.FeedPosition;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.HouseProgress;
import gavel.protocol.house.HouseState;
import gavel.protocol.house.Retention;
import gavel.protocol.house.Subscription;
import gavel.protocol.house.Webhook;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** The commands and reads that concern a whole house, and not one of its sales. */
public final class HouseDesk {
  private final WorkingSet workingSet;
  private final Houses houses;
  private final Erasures erasures;
  private final EventFeed feed;
  private final Function<Command, Description> describe;

  public HouseDesk(WorkingSet workingSet, Function<Command, Description> describe) {
    this.describe = describe;
    this.workingSet = workingSet;
    houses = workingSet.houses;
    erasures = new Erasures(workingSet);
    feed = new EventFeed(workingSet);
  }

  public static ByteString command(HouseCommand.Builder command) {
    var owner = OwnerCommand.newBuilder().setHouse(command);
    return Command.newBuilder().setOwner(owner).build().toByteString();
  }

  public Map<String, Long> storedBytes() {
    Map<String, Long> stored = new TreeMap<>(workingSet.storedBytes.byHouse());
    stored.replaceAll(
        (house, bytes) -> bytes + StoredBytes.EVENT_BYTES * workingSet.history.end(house));
    workingSet.trim();
    return stored;
  }

  /**
   * Whether one of these houses would store more by a command that no running sale needs. A retry
   * stores nothing.
   */
  public boolean addsTo(Set<String> these, ByteString encoded) {
    Command command;
    try {
      command = Command.parseFrom(encoded);
    } catch (InvalidProtocolBufferException _) {
      return false;
    }
    return these.contains(command.getActor().getHouse())
        && describe.apply(command).takesRoom()
        && !isAnswered(command);
  }

  /** Whether the key of a command, other than a bidder's bid, has a stored answer. */
  public boolean isAnswered(Command command) {
    boolean staff = command.getActor().getRole() != Role.BIDDER;
    Keys key =
        Keys.commandKey(
            command.getSale(), staff, command.getActor().getSubject(), command.getKey());
    return workingSet
        .past
        .read(() -> workingSet.records.find(key, CommandRecord.parser()) != null)
        .orElse(false);
  }

  /** Whether this is a sale of the house's in which a lot could be won just now. */
  public boolean isRunning(String house, String id) {
    Sale sale = workingSet.findSale(id);
    workingSet.trim();
    return sale != null
        && sale.record().getHouse().equals(house)
        && !sale.isPaused()
        && !sale.isDraft()
        && (sale.closedLots() < sale.state.getLots() || sale.isInstalling());
  }

  public void apply(HouseCommand command) {
    switch (command.getBodyCase()) {
      case COPY -> copy(command.getCopy().getChangesList());
      case ERASE_STEP -> erasures.step(command.getEraseStep(), command.getUnnamed());
      case REPORT -> houses.note(command.getReport());
      case HANDED_OVER -> houses.note(command.getHandedOver());
      case HAD_ONE_ADDRESS -> houses.noteOneAddress(command.getHadOneAddress());
      case EXPIRE -> expire(command.getExpire());
      case REMOVE_ROWS -> workingSet.deletions.removeRows();
      case RESTORED_AT -> workingSet.deletions.renewGrace(command.getRestoredAt());
      case MARK_ERASURES -> command.getMarkErasures().getChangesList().forEach(houses::markErasure);
      case BODY_NOT_SET -> {}
    }
  }

  /** An erasure that has begun is finished, even if its house has since changed its mind. */
  private void expire(String id) {
    Sale sale = workingSet.findSaleToChangeClocks(id);
    if (sale == null || !workingSet.retirements.isCalm()) {
      return;
    }
    Retention kept = houses.of(sale.record().getHouse()).getRetention();
    long now = workingSet.shard.now();
    if (workingSet.deletions.hasExpired(id, sale.state, kept, now)) {
      workingSet.deletions.delete(sale, Event.newBuilder().setCode("retention"));
    } else if (!sale.state.getSweptThrough().isEmpty()
        || workingSet.deletions.hasExpiredDetails(sale.state, kept, now)) {
      workingSet.requireNotRetired(id);
      workingSet.retirements.atEntryEnd(() -> eraseSome(id));
    }
  }

  /** Another step of the entry may have come first. */
  private void eraseSome(String id) {
    Sale sale = workingSet.findSaleToChangeClocks(id);
    if (sale != null && !sale.state.getRetired()) {
      erasures.eraseSome(sale);
    }
  }

  /** Whether a deleted sale has rows left. */
  public boolean isEmptying() {
    return workingSet.shard.state.getEmptyingCount() > 0;
  }

  /** A bar may not fall between two steps of a strike. The owner logs the changes again. */
  private void copy(List<HouseChange> changes) {
    if (changes.isEmpty()
        || Strikes.of(workingSet.shard, changes.getFirst().getHouse()).findAny().isEmpty()) {
      houses.copy(changes);
    }
  }

  /** Whether the shard's format takes these commands. */
  public boolean isOpen() {
    return workingSet.shard.features().knowsHouses();
  }

  public SortedMap<String, HouseState> all() {
    return Collections.unmodifiableSortedMap(houses.all());
  }

  /** It rises whenever {@link #all} changes. */
  public long changes() {
    return houses.changes();
  }

  public HouseState of(String house) {
    return houses.of(house);
  }

  /** Whether the change is an erasure that no file here would heed. */
  public boolean lacksMarkOf(HouseChange change) {
    return change.getBidder().getErasedAt() != 0
        && !houses.hasErased(change.getHouse(), change.getBidder().getBidder());
  }

  public List<HouseChange> subjects(String house) {
    return houses.subjects(house);
  }

  /** A page of a house's events for a webhook. It is empty while one of its packs is missing. */
  public FeedPage events(
      String house, FeedPosition after, int limit, Predicate<Event.Type> wanted) {
    return workingSet
        .past
        .read(() -> feed.read(house, after, limit, wanted))
        .orElse(FeedPage.newBuilder().setNext(after).build());
  }

  public boolean hasEventsBefore(String house, long time) {
    LoggedEvent first = workingSet.history.at(house, 1);
    return first != null && first.getEvent().getAt() < time;
  }

  public boolean wasVouchedFor() {
    return workingSet.shard.state.getVouchedAt() > 0;
  }

  /** See {@link Houses#predatesVouch}. */
  public boolean predatesVouch(Webhook webhook) {
    return houses.predatesVouch(webhook);
  }

  /**
   * The next step of the erasures, unless they must wait for a retired sale.
   *
   * @param revive is told of one that knows the bidder
   */
  public Optional<HouseCommand.Builder> eraseStep(int rows, Consumer<String> revive) {
    Optional<HouseCommand.Builder> step = erasures.nextStep(rows, revive);
    workingSet.trim();
    return step;
  }

  public boolean isErasing() {
    return workingSet.shard.state.getErasing();
  }

  /** See {@link Houses#hasDoubtfulLots}. */
  public boolean hasDoubtfulLots(String house) {
    return houses.hasDoubtfulLots(house);
  }

  /** See {@link Houses#receiverOf}. */
  public String receiverOf(Settlement pending) {
    return houses.receiverOf(pending);
  }

  /** See {@link Houses#addressOf}. */
  public Endpoint addressOf(Settlement pending) {
    return houses.addressOf(pending);
  }

  /** See {@link Houses#isBookedElsewhere}. */
  public boolean isBookedElsewhere(Settlement pending) {
    return houses.isBookedElsewhere(pending);
  }

  /** Answers for the asker's house. The query's sale has only led it to this shard. */
  public Result progress(Query query) {
    if (!Access.hasRole(query.getActor(), Role.VIEWER)) {
      return Code.FORBIDDEN.result("this needs the role viewer");
    }
    String house = query.getActor().getHouse();
    HouseState state = houses.of(house);
    var progress =
        HouseProgress.newBuilder()
            .setRevision(state.getRevision())
            .setErasing(isErasing() && erasures.isPending(house, query.getBidder()))
            .setHasProfiles(
                workingSet.records.first(
                        Keys.profiles(house), ByteString.copyFrom(Keys.profiles(house).bytes()))
                    != null)
            .setRecoveredAt(workingSet.shard.state.getGraceFrom())
            .setAccountsFailure(state.getAccountsFailure());
    for (Subscription each : state.getWebhooksList()) {
      progress
          .addBacklogsBuilder()
          .setWebhook(each.getWebhook().getId())
          .setEvents(workingSet.history.end(house) - each.getDelivered().getPosition())
          .setFailure(each.getFailure());
    }
    return Result.newBuilder().setHouse(progress).build();
  }
}
