package gavel.ledger.houses;

import gavel.auction.house.HouseDesk;
import gavel.ledger.services.Services;
import gavel.ports.HouseCalls;
import gavel.ports.HouseCalls.Delivery;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedPage;
import gavel.protocol.house.FeedPosition;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.Subscription;
import gavel.protocol.house.Webhook;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Keeps a {@link Courier} for each webhook of a shard's houses, while it has one owner. */
final class Couriers {
  private static final Delivery AWAITS_ARCHIVE =
      new Delivery(
          "not called until the archive shows that no restore has replaced this cluster", 0);

  private record Name(String house, String id) {}

  private record Running(Webhook webhook, Courier courier) {}

  private final HouseDesk desk;
  private final Services services;
  private final LongSupplier wallTime;
  private final Predicate<String> mayCall;
  private final BooleanSupplier seesArchive;
  private Map<Name, Running> running = new LinkedHashMap<>();
  private long followed = -1;

  Couriers(
      HouseDesk desk,
      Services services,
      LongSupplier wallTime,
      Predicate<String> mayCall,
      BooleanSupplier seesArchive) {
    this.seesArchive = seesArchive;
    this.desk = desk;
    this.services = services;
    this.wallTime = wallTime;
    this.mayCall = mayCall;
  }

  void tick() {
    if (followed != desk.changes()) {
      followed = desk.changes();
      follow();
    }
    running.values().forEach(each -> each.courier().drive());
  }

  /** Says how far each has got and why it is stuck, where the shard's state says otherwise. */
  void report(Consumer<HouseCommand.Report.Builder> log) {
    desk.all()
        .forEach(
            (house, state) -> {
              for (Subscription logged : state.getWebhooksList()) {
                Running now = running.get(new Name(house, logged.getWebhook().getId()));
                if (now != null && isNews(now.courier(), logged)) {
                  log.accept(
                      HouseCommand.Report.newBuilder()
                          .setHouse(house)
                          .setWebhook(logged.getWebhook().getId())
                          .setSince(now.webhook().getEndpoint().getSince())
                          .setDelivered(now.courier().delivered())
                          .setFailure(now.courier().failure()));
                }
              }
            });
  }

  private static boolean isNews(Courier courier, Subscription logged) {
    return !courier.delivered().equals(logged.getDelivered())
        || !courier.failure().equals(logged.getFailure());
  }

  /** A webhook that has been changed goes on with no rest, at worst from the start of its page. */
  private void follow() {
    Map<Name, Running> before = running;
    running = new LinkedHashMap<>();
    desk.all()
        .forEach(
            (house, state) -> {
              for (Subscription logged : state.getWebhooksList()) {
                var name = new Name(house, logged.getWebhook().getId());
                Running was = before.get(name);
                if (was != null && was.webhook().equals(logged.getWebhook())) {
                  running.put(name, was);
                  before.remove(name);
                } else if (was != null && hasSamePage(was.webhook(), logged.getWebhook())) {
                  was.courier().goOnWith(post(house, logged.getWebhook()));
                  running.put(name, new Running(logged.getWebhook(), was.courier()));
                  before.remove(name);
                } else {
                  FeedPosition from =
                      was != null && since(was.webhook()) == since(logged.getWebhook())
                          ? was.courier().delivered()
                          : logged.getDelivered();
                  running.put(name, start(house, logged.getWebhook(), from));
                }
              }
            });
    before.values().forEach(gone -> gone.courier().stop());
  }

  private static boolean hasSamePage(Webhook was, Webhook now) {
    return since(was) == since(now)
        && was.getEndpoint().getUrl().equals(now.getEndpoint().getUrl())
        && was.getTypesList().equals(now.getTypesList());
  }

  private static long since(Webhook webhook) {
    return webhook.getEndpoint().getSince();
  }

  private Running start(String house, Webhook webhook, FeedPosition from) {
    Set<Event.Type> types = EnumSet.allOf(Event.Type.class);
    if (webhook.getTypesCount() > 0) {
      types.removeIf(
          type -> !webhook.getTypesList().contains(type.name().toLowerCase(Locale.ROOT)));
    }
    Function<FeedPosition, FeedPage> feed =
        after -> desk.events(house, after, Courier.EVENTS_A_PAGE, types::contains);
    return new Running(
        webhook,
        new Courier(
            services.loop(),
            services.random(),
            from,
            feed,
            post(house, webhook),
            services.houseCalls()::idOf,
            () -> mayCall.test(house)));
  }

  private Courier.Post post(String house, Webhook webhook) {
    HouseCalls calls = services.houseCalls();
    return (event, done) -> {
      if (webhook.getSkipCount() > 0 && webhook.getSkipList().contains(calls.idOf(event))) {
        services.loop().execute(() -> done.accept(Delivery.TAKEN));
        return;
      }
      if (!seesArchive.getAsBoolean()) {
        services.loop().execute(() -> done.accept(AWAITS_ARCHIVE));
        return;
      }
      long time = wallTime.getAsLong();
      var target = HouseCalls.Target.of(webhook.getEndpoint(), time);
      calls
          .webhook(house, webhook.getId(), target)
          .post(event, time, delivery -> services.loop().execute(() -> done.accept(delivery)));
    };
  }
}
