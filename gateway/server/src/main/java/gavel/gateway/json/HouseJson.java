package gavel.gateway.json;

import gavel.auction.state.Deletions;
import gavel.protocol.LostAddress;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseProgress;
import gavel.protocol.house.Retention;
import gavel.protocol.house.Webhook;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What belongs to a whole house, in JSON. Only the answer to a write shows a secret. */
public final class HouseJson {
  private HouseJson() {}

  public static void houseWithSecret(JsonWriter out, HouseChange change) {
    Endpoint accounts = change.getAccounts();
    out.text("house", change.getHouse())
        .number("revision", change.getRevision())
        .nested(
            "accounts",
            in -> in.text("url", accounts.getUrl()).text("secret", accounts.getSecret()));
  }

  /** {@code last} has no accounts if the house settles with the cluster's receiver. */
  public static void house(JsonWriter out, HouseChange last, List<HouseProgress> shards) {
    out.text("house", last.getHouse()).number("revision", last.getRevision());
    String url = last.getAccounts().getUrl();
    if (LostAddress.is(last.getAccounts())) {
      out.nested("accounts", in -> in.text("url", null).text("failure", LostAddress.ADVICE));
    } else if (url.isEmpty()) {
      out.text("accounts", null);
    } else {
      String failure = anyOf(shards.stream().map(HouseProgress::getAccountsFailure));
      out.nested("accounts", in -> in.text("url", url).textOrNull("failure", failure));
    }
  }

  public static void webhookWithSecret(JsonWriter out, HouseChange change) {
    webhook(out, change);
    out.text("secret", change.getWebhook().getEndpoint().getSecret());
  }

  public static void webhook(JsonWriter out, HouseChange last, List<HouseProgress> shards) {
    webhook(out, last);
    List<HouseProgress.Backlog> backlogs =
        shards.stream()
            .flatMap(shard -> shard.getBacklogsList().stream())
            .filter(
                backlog -> List.of("", last.getWebhook().getId()).contains(backlog.getWebhook()))
            .toList();
    out.number("behind", backlogs.stream().mapToLong(HouseProgress.Backlog::getEvents).sum())
        .textOrNull("failure", anyOf(backlogs.stream().map(HouseProgress.Backlog::getFailure)));
  }

  private static void webhook(JsonWriter out, HouseChange last) {
    Webhook webhook = last.getWebhook();
    out.text("id", webhook.getId())
        .text("url", webhook.getEndpoint().getUrl())
        .texts("types", webhook.getTypesList())
        .number("revision", last.getRevision());
    if (webhook.getSkipCount() > 0) {
      out.texts("skip", webhook.getSkipList());
    }
  }

  public static void bidder(JsonWriter out, HouseChange last) {
    HouseBidder bidder = last.getBidder();
    out.text("bidder", bidder.getBidder())
        .word("status", bidder.getStatus())
        .timeIfAny("erased_at", bidder.getErasedAt());
    authorship(out, last);
  }

  /** One line of the house's history. A URL may hold a password, which viewers must not see. */
  public static void change(JsonWriter out, HouseChange change) {
    HouseBidder bidder = change.getBidder();
    switch (change.getSubjectCase()) {
      case BIDDER ->
          out.text("type", bidder.getErases() ? "bidder_erased" : "bidder_changed")
              .text("bidder", bidder.getBidder())
              .word("status", bidder.getStatus());
      case WEBHOOK ->
          out.text("type", change.getWebhook().getDeleted() ? "webhook_deleted" : "webhook_changed")
              .text("webhook", change.getWebhook().getId());
      case RETENTION -> periods(out.text("type", "retention_changed"), change.getRetention());
      case ACCOUNTS, SUBJECT_NOT_SET -> out.text("type", "accounts_changed");
    }
    authorship(out, change);
  }

  /** {@code last} is blank if the house has never set any. A recovery renews a shard's grace. */
  public static void retention(JsonWriter out, HouseChange last, List<HouseProgress> shards) {
    long recovered = shards.stream().mapToLong(HouseProgress::getRecoveredAt).min().orElse(0);
    long since = Math.max(last.getAt(), recovered);
    periods(out, last.getRetention());
    out.number("revision", last.getRevision())
        .time("in_force_from", last.getAt() == 0 ? 0 : since + Deletions.GRACE_MILLIS);
  }

  private static void periods(JsonWriter out, Retention kept) {
    days(out, "sales_days", kept.getSalesMs());
    days(out, "bidder_details_days", kept.getDetailsMs());
  }

  private static void days(JsonWriter out, String name, long millis) {
    if (millis == 0) {
      out.text(name, null);
    } else {
      out.number(name, Duration.ofMillis(millis).toDays());
    }
  }

  private static void authorship(JsonWriter out, HouseChange change) {
    out.number("revision", change.getRevision())
        .time("at", change.getAt())
        .text("by", change.getBy())
        .textIfAny("reason", change.getReason());
  }

  private static String anyOf(Stream<String> failures) {
    return failures.filter(failure -> !failure.isEmpty()).findFirst().orElse("");
  }
}
