package gavel.simulator;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Bid;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.FeedPosition;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.Webhook;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the house does beside its sales. It reads each sale's feed throughout, and at some moment
 * gives its own accounts system, adds a webhook, and bars a bidder.
 */
final class House {
  private static final String BARRED = "barred";
  private static final int LONGEST_PAUSE_MILLIS = 1500;

  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final Staff staff;
  private final Map<String, Reader> readers = new TreeMap<>();

  /** By sale, a position after which the webhook must be sent everything. */
  private final Map<String, Long> postedAfter = new TreeMap<>();

  private int changes;
  private boolean ending;

  private final class Reader {
    final String sale;
    final List<FeedEvent> events = new ArrayList<>();
    @Nullable FeedPosition next;
    boolean reading;

    Reader(String sale) {
      this.sale = sale;
    }

    void catchUp() {
      reading = true;
      Query.Builder query = query(Query.Kind.EVENTS, sale).setLimit(world.between(1, 200));
      clients.query(next == null ? query : query.setPosition(next), this::took);
    }

    private void took(Result result) {
      Check.EVERY_EVENT.require(result.hasFeed(), () -> "the feed of " + sale + " gave " + result);
      FeedPage page = result.getFeed();
      page.getEventsList().stream().filter(event -> !event.hasLost()).forEach(events::add);
      next = page.getNext();
      reading = false;
      if (page.getMore()) {
        catchUp();
      }
    }
  }

  House(World world, Cluster cluster, Clients clients, Staff staff) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
    this.staff = staff;
  }

  void begin(int stormMillis) {
    var endpoint = Endpoint.newBuilder().setUrl("u").setSecret("s");
    var webhook = Webhook.newBuilder().setId("w").setEndpoint(endpoint);
    var bar = HouseBidder.newBuilder().setBidder(BARRED).setStatus(HouseBidder.Status.BARRED);
    perhaps(stormMillis, HouseChange.newBuilder().setAccounts(endpoint), _ -> {});
    perhaps(stormMillis, HouseChange.newBuilder().setWebhook(webhook), this::expectPosts);
    perhaps(stormMillis, HouseChange.newBuilder().setBidder(bar), this::bidWhileBarred);
    read();
  }

  /** Call once the faults are over. It makes no change that it has not begun. */
  void end() {
    ending = true;
  }

  boolean isIdle() {
    return changes == 0 && readers.values().stream().noneMatch(reader -> reader.reading);
  }

  /** Reads every feed to its end. */
  void catchUp() {
    for (String sale : sales()) {
      Reader reader = readers.computeIfAbsent(sale, Reader::new);
      if (!reader.reading) {
        reader.catchUp();
      }
    }
  }

  /** Each sale's events, in the order of the house's log. */
  void forEachLog(BiConsumer<String, List<FeedEvent>> check) {
    readers.forEach((sale, reader) -> check.accept(sale, reader.events));
  }

  void checkFeeds(Map<Lot, List<Event>> histories) {
    for (Lot lot : staff.lots()) {
      List<Event> fed =
          Objects.requireNonNull(readers.get(lot.sale())).events.stream()
              .filter(event -> event.getLot().equals(lot.id()))
              .map(FeedEvent::getEvent)
              .toList();
      Check.EVERY_EVENT.require(
          fed.equals(histories.get(lot)), () -> "the feed of " + lot + " is not its history");
    }
  }

  /** Whether the webhook has had all that it must, and from its first event on lacks none. */
  boolean hasPostedAll() {
    return postedAfter.entrySet().stream()
        .allMatch(
            each -> {
              var posted = cluster.houseSystems.posted(each.getKey()).navigableKeySet();
              long from =
                  Math.min(each.getValue() + 1, posted.isEmpty() ? Long.MAX_VALUE : posted.first());
              return Objects.requireNonNull(readers.get(each.getKey())).events.stream()
                  .allMatch(
                      event -> event.getPosition() < from || posted.contains(event.getPosition()));
            });
  }

  private void read() {
    if (!ending) {
      catchUp();
      world.after(world.between(1, LONGEST_PAUSE_MILLIS), this::read);
    }
  }

  /** {@code holdsIn} hears of each sale whose shard has copied the change. */
  private void perhaps(int stormMillis, HouseChange.Builder change, Consumer<String> holdsIn) {
    change.setHouse(Messages.HOUSE).setBy("staff").setKey(clients.newKey());
    if (world.chance(0.5)) {
      world.after(
          world.between(0, stormMillis),
          () -> {
            if (!ending) {
              changes++;
              record(Ask.newBuilder().setChangeHouse(change).build(), holdsIn);
            }
          });
    }
  }

  private void record(Ask ask, Consumer<String> holdsIn) {
    world
        .pick(cluster.gatewaysInUse())
        .<Answer>request(
            (router, done) -> router.ask(ask, done),
            outcome -> {
              if (outcome instanceof Outcome.Done<Answer>(Answer answer) && answer.hasHouse()) {
                long revision = answer.getHouse().getChanges(0).getRevision();
                changes += sales().size() - 1;
                sales().forEach(sale -> awaitCopy(sale, revision, holdsIn));
              } else {
                world.after(world.spread(10, 300), () -> record(ask, holdsIn));
              }
            });
  }

  private void awaitCopy(String sale, long revision, Consumer<String> holdsIn) {
    clients.query(
        query(Query.Kind.HOUSE, sale),
        result -> {
          if (result.getHouse().getRevision() >= revision) {
            changes--;
            holdsIn.accept(sale);
          } else {
            world.after(100, () -> awaitCopy(sale, revision, holdsIn));
          }
        });
  }

  private void expectPosts(String sale) {
    clients.query(
        query(Query.Kind.EVENTS, sale).setFromNow(true),
        result -> postedAfter.put(sale, result.getFeed().getNext().getPosition()));
  }

  private void bidWhileBarred(String sale) {
    Lot lot = world.pick(staff.lots().stream().filter(it -> it.sale().equals(sale)).toList());
    var bid = Bid.newBuilder().setLot(lot.id()).setAmount(Staff.LIMIT).setKind(BidKind.MAX);
    clients.insist(
        Command.newBuilder()
            .setActor(Messages.actor(BARRED, Actor.Role.BIDDER))
            .setSale(sale)
            .setKey(clients.newKey())
            .setBid(bid)
            .build(),
        result ->
            Check.HOUSE_BAR.require(result.hasRefusal(), () -> "a barred bidder got " + result));
  }

  private List<String> sales() {
    return staff.lots().stream().map(Lot::sale).distinct().toList();
  }

  private static Query.Builder query(Query.Kind kind, String sale) {
    return Query.newBuilder().setActor(Messages.STAFF).setKind(kind).setSale(sale);
  }
}
