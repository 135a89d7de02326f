package gavel.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** What each notice says. */
final class Wording {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm z 'on' d MMMM", Locale.ENGLISH);

  private final Notifier.Settings settings;
  private final Cache<String, JsonNode> sales =
      Caffeine.newBuilder().maximumSize(1_000).expireAfterWrite(Duration.ofSeconds(10)).build();

  Wording(Notifier.Settings settings) {
    this.settings = settings;
  }

  Draft draft(Notice notice, String to) throws IOException {
    String id = notice.key().sale();
    JsonNode sale = sales.getIfPresent(id);
    if (sale == null) {
      sale = settings.api().get(Addresses.sale(id));
      sales.put(id, sale);
    }
    return new Draft(notice, to, sale);
  }

  final class Draft {
    private final Notice notice;
    private final String to;
    private final JsonNode sale;

    private Draft(Notice notice, String to, JsonNode sale) {
      this.notice = notice;
      this.to = to;
      this.sale = sale;
    }

    /** Only staff may know of one. */
    boolean isOfADraftSale() {
      return sale.path("visibility").asString("").equals("draft");
    }

    boolean isOfAFinishedSale() {
      return sale.path("lots").asLong(0) > 0 && sale.path("open_lots").asLong(0) == 0;
    }

    Message approved() {
      String title = sale.path("title").asString("");
      return message(
          "approved",
          "",
          "Approved: " + title,
          "Your registration for " + title + " has been approved.",
          "");
    }

    Message outbid(JsonNode lot) {
      String text =
          "You have been outbid. The bid is now %s, and the next is %s."
              .formatted(each(lot, "price"), each(lot, "ask"));
      return about(lot, "outbid", "", "Outbid", text + end(lot));
    }

    Message closingSoon(JsonNode lot) {
      return about(lot, "closing_soon", "", "Closing soon", standing(lot) + end(lot));
    }

    Message comingUp(JsonNode lot) {
      boolean now = lot.path("status").asString("").equals("open");
      String text = now ? "It is on the block. " : "Its turn is near. ";
      return about(lot, "coming_up", "", "Coming up", text + standing(lot));
    }

    Message won(JsonNode lot, JsonNode owed) {
      String text =
          "It is yours at %s, which comes to %s with all charges."
              .formatted(money(owed, "hammer"), money(owed, "total"));
      return about(lot, "won", owed.path("total").asString(""), "Won", text);
    }

    Message lost(JsonNode lot, JsonNode owed) {
      String text =
          owed.hasNonNull("buyer")
              ? "It went to another bidder, at " + money(owed, "hammer") + "."
              : "It has not been sold.";
      return about(lot, "lost", "", "Not won", text);
    }

    /** For a winner whose close a recovery has lost. */
    Message undecided(JsonNode lot) {
      String text = "Its sale to you no longer stands, and it has yet to be sold.";
      return about(lot, "lost", "-undecided", "Not won", text);
    }

    private String standing(JsonNode lot) {
      return lot.path("leader").asString("").equals(notice.key().bidder())
          ? "You lead at " + each(lot, "price") + "."
          : "The next bid is " + each(lot, "ask") + ".";
    }

    /** Mail cannot know its reader's zone, so it names the sale's. */
    private String end(JsonNode lot) {
      long end = Judge.time(lot, "ends_at");
      ZoneId zone = ZoneId.of(sale.path("time_zone").asString("UTC"));
      return end == 0 || lot.has("paused_at")
          ? ""
          : " It is due to close at " + TIME.format(Instant.ofEpochMilli(end).atZone(zone)) + ".";
    }

    private String each(JsonNode lot, String name) {
      return money(lot, name) + (lot.has("quantity") ? " a piece" : "");
    }

    private String money(JsonNode json, String name) {
      int digits = sale.path("minor_digits").asInt(0);
      BigDecimal amount = BigDecimal.valueOf(json.path(name).asLong(0), digits);
      return String.format(
          Locale.ROOT, "%s %,." + digits + "f", sale.path("currency").asString(""), amount);
    }

    private Message about(JsonNode lot, String type, String detail, String heading, String text) {
      String id = lot.path("lot").asString();
      String name = lot.path("number").asString(id) + ", " + lot.path("title").asString();
      String whole = "%s\nLot %s\n\n%s".formatted(sale.path("title").asString(""), name, text);
      return message(
          type, detail, heading + ": lot " + name, whole, "#lot=" + Addresses.escape(id));
    }

    private Message message(String type, String detail, String subject, String text, String place) {
      Notice.Key key = notice.key();
      String gist = type + detail;
      String identity =
          String.join(
              "\0", settings.house(), key.sale(), key.lot(), key.bidder(), notice.cause(), gist);
      String id = "ntc_" + UUID.nameUUIDFromBytes(identity.getBytes(UTF_8));
      String url = settings.pages() + "/sales/" + Addresses.escape(key.sale()) + place;
      String stopUrl =
          "%s/houses/%s/notices?bidder=%s&code=%s"
              .formatted(
                  settings.pages(),
                  Addresses.escape(settings.house()),
                  Addresses.escape(key.bidder()),
                  settings.stopCodes().apply(key.bidder()));
      return new Message(id, key, type, gist, to, subject, text, url, stopUrl);
    }
  }
}
