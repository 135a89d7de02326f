package gavel.gateway.api;

import gavel.gateway.json.Fields;
import gavel.gateway.json.HouseJson;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.ReadHouse;
import gavel.protocol.house.Retention;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A house's own accounts system and bidders, and the history of its changes. */
final class HouseRoutes {
  private static final List<HouseBidder.Status> STATUSES =
      List.of(HouseBidder.Status.APPROVED, HouseBidder.Status.BARRED, HouseBidder.Status.NONE);

  private static final int MAX_SKIPPED = 1000;
  private static final int MAX_ID_CHARS = 80;
  private static final int MAX_KEPT_DAYS = 36_500;

  private HouseRoutes() {}

  static void put(ApiCall call) {
    Fields fields = call.request().fields().only("accounts", "reason");
    Fields accounts = fields.object("accounts").only("url", "new_secret", "replaces", "skip");
    var asked =
        HouseChanges.of(call.request(), fields).setAccounts(HouseChanges.endpoint(accounts));
    if (accounts.has("replaces") || accounts.has("skip")) {
      asked
          .getReplacedBuilder()
          .setUrl(accounts.text("replaces", Fields.MAX_PROSE_CHARS))
          .addAllBooked(accounts.texts("skip", MAX_SKIPPED, MAX_ID_CHARS));
    }
    HouseChanges.commit(
        call, asked, change -> Responses.ok(out -> HouseJson.houseWithSecret(out, change)));
  }

  static void get(ApiCall call) {
    var subject =
        HouseChange.newBuilder()
            .setHouse(call.request().caller().house())
            .setAccounts(Endpoint.getDefaultInstance());
    HouseShards.read(
        call,
        ReadHouse.newBuilder().setSubject(subject),
        house -> {
          HouseChange last = house.getChangesCount() == 0 ? subject.build() : house.getChanges(0);
          HouseShards.progress(
              call,
              house,
              shards -> call.reply(Responses.ok(out -> HouseJson.house(out, last, shards))));
        });
  }

  static void putRetention(ApiCall call) {
    Fields fields = call.request().fields().only("sales_days", "bidder_details_days", "reason");
    var kept =
        Retention.newBuilder()
            .setSalesMs(period(fields, "sales_days"))
            .setDetailsMs(period(fields, "bidder_details_days"));
    HouseChanges.commit(
        call,
        HouseChanges.of(call.request(), fields).setRetention(kept),
        change -> Responses.ok(out -> HouseJson.retention(out, change, List.of())));
  }

  private static long period(Fields fields, String name) {
    return Duration.ofDays(fields.optionalNumber(name, 1, MAX_KEPT_DAYS, 0)).toMillis();
  }

  static void getRetention(ApiCall call) {
    var subject = HouseChange.newBuilder().setRetention(Retention.getDefaultInstance());
    HouseShards.read(
        call,
        ReadHouse.newBuilder().setSubject(subject),
        house -> {
          HouseChange last = house.getChangesCount() == 0 ? subject.build() : house.getChanges(0);
          HouseShards.progress(
              call,
              house,
              shards -> call.reply(Responses.ok(out -> HouseJson.retention(out, last, shards))));
        });
  }

  static void history(ApiCall call) {
    String after = call.request().parameter("after");
    if (!after.matches("[0-9]{0,18}")) {
      throw Problem.invalid("after must be the next of an earlier page");
    }
    var page = page(call).setSince(after.isEmpty() ? 0 : Long.parseLong(after));
    list(
        call,
        ReadHouse.newBuilder().setHistory(page),
        "changes",
        HouseJson::change,
        last -> Long.toString(last.getRevision()));
  }

  static void putBidder(ApiCall call) {
    Fields fields = call.request().fields().only("status", "reason", "exact_id");
    changeBidder(call, fields, bidder(call).setStatus(fields.choice("status", STATUSES)));
  }

  static void eraseBidder(ApiCall call) {
    changeBidder(
        call, call.request().fields().only("reason", "exact_id"), bidder(call).setErases(true));
  }

  static void getBidder(ApiCall call) {
    HouseShards.read(
        call,
        ReadHouse.newBuilder().setSubject(HouseChange.newBuilder().setBidder(bidder(call))),
        house -> {
          if (house.getChangesCount() == 0) {
            throw new Problem(404, "no_such_bidder", "the house has said nothing of this bidder");
          }
          call.reply(Responses.ok(out -> HouseJson.bidder(out, house.getChanges(0))));
        });
  }

  static void listBidders(ApiCall call) {
    list(
        call,
        ReadHouse.newBuilder().setBidders(page(call).setAfter(call.request().parameter("after"))),
        "bidders",
        HouseJson::bidder,
        last -> last.getBidder().getBidder());
  }

  private static void changeBidder(ApiCall call, Fields fields, HouseBidder.Builder bidder) {
    HouseChanges.commit(
        call,
        HouseChanges.about(bidder.getBidder(), call.request(), fields)
            .setChangeHouse(HouseChanges.of(call.request(), fields).setBidder(bidder))
            .build(),
        change -> Responses.ok(out -> HouseJson.bidder(out, change)));
  }

  private static HouseBidder.Builder bidder(ApiCall call) {
    return HouseBidder.newBuilder().setBidder(call.request().id("bidder"));
  }

  private static ReadHouse.Page.Builder page(ApiCall call) {
    return ReadHouse.Page.newBuilder().setLimit(call.request().limit());
  }

  private static void list(
      ApiCall call,
      ReadHouse.Builder read,
      String name,
      BiConsumer<JsonWriter, HouseChange> item,
      Function<HouseChange, String> cursor) {
    HouseShards.read(
        call,
        read,
        page -> {
          List<HouseChange> changes = page.getChangesList();
          String next = page.getMore() ? cursor.apply(changes.getLast()) : "";
          call.offLane(() -> Responses.page(name, changes, item, next), call::reply);
        });
  }
}
