package gavel.notify;

import gavel.mail.Mail;
import gavel.notify.Notice.Channel;
import gavel.notify.Notice.Kind;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads how things stand just before a notice would go, and so decides whether it does. */
final class Judge {
  static final long SOON_MS = Duration.ofMinutes(15).toMillis();

  /** For so long after an outbid notice, another waits until its bidder has let the lot be. */
  private static final long CONTEST_MS = Duration.ofMinutes(10).toMillis();

  private static final long LET_BE_MS = 60_000;
  private static final long LOOK_AGAIN_MS = 5_000;
  private static final Verdict DROP = new Verdict.Drop();

  private final Api api;
  private final InstantSource clock;
  private final Wording wording;
  private final Trouble badAddresses = new Trouble("mail cannot go to the address that was given");
  private final ReminderLimit reminders = new ReminderLimit();
  private final Trouble overLimit = new Trouble("a reminder is over the day's limit");

  Judge(Api api, InstantSource clock, Wording wording) {
    this.api = api;
    this.clock = clock;
    this.wording = wording;
  }

  /** Or 0 if there is none. */
  static long time(JsonNode json, String name) {
    return json.hasNonNull(name) ? Instant.parse(json.get(name).asString()).toEpochMilli() : 0;
  }

  Verdict decide(Notice notice) throws IOException {
    Notice.Key key = notice.key();
    Notice.Told told = notice.told();
    long now = clock.millis();
    if (told != null && notice.cause().isEmpty()) {
      return DROP;
    }
    boolean inContest = told != null && key.kind() == Kind.OUTBID && now < told.at() + CONTEST_MS;
    if (inContest && now < notice.at() + LET_BE_MS) {
      return new Verdict.Later(notice.at() + LET_BE_MS);
    }
    String to = address(key);
    if (to.isEmpty()) {
      return DROP;
    }
    Wording.Draft draft = wording.draft(notice, to);
    if (draft.isOfADraftSale()) {
      return new Verdict.Later(now + LET_BE_MS);
    }
    return switch (key.kind()) {
      case APPROVED ->
          notice.isHouseApproval()
              ? approvedByHouse(key, draft)
              : isApproved(registration(key)) ? draft.approved() : DROP;
      case OUTBID -> outbid(key, draft);
      case CLOSING_SOON -> limited(closingSoon(entry(key.sale(), key.lot()), notice.at(), draft));
      case COMING_UP -> {
        JsonNode lot = entry(key.sale(), key.lot());
        yield takesBids(lot) ? limited(draft.comingUp(lot)) : DROP;
      }
      case RESULT -> result(key, draft, told);
    };
  }

  /** A verdict does not prove this, since many need no read of the sale. */
  void requireReadable(Notice.Key key) throws IOException {
    api.get(
        key.lot().isEmpty() ? Addresses.sale(key.sale()) : Addresses.entry(key.sale(), key.lot()));
  }

  private Verdict limited(Verdict reminder) {
    if (reminder instanceof Message message && !reminders.allows(message.key(), clock.millis())) {
      overLimit.report("bidder " + message.key().bidder());
      return DROP;
    }
    return reminder;
  }

  /** It lifts no decline, and is no news in a sale that is over. */
  private Verdict approvedByHouse(Notice.Key key, Wording.Draft draft) throws IOException {
    JsonNode registration = registration(key);
    if (draft.isOfAFinishedSale()
        || !List.of("pending", "approved").contains(status(registration))
        || !status(api.get(Addresses.bidder(key.bidder()))).equals("approved")) {
      return DROP;
    }
    boolean hasReachedSale = registration.path("house_status").asString("").equals("approved");
    return hasReachedSale ? draft.approved() : new Verdict.Later(clock.millis() + LOOK_AGAIN_MS);
  }

  /** Read each time, so that an opt-out or an erasure holds at once. It is "" for nowhere. */
  private String address(Notice.Key key) throws IOException {
    JsonNode profile = api.get(Addresses.bidder(key.bidder()) + "/profile");
    if (key.channel() == Channel.TEXT) {
      return profile.path("text_notices").asBoolean(false)
          ? profile.path("telephone").asString("")
          : "";
    }
    if (!profile.path("email_notices").asBoolean(false)) {
      return "";
    }
    JsonNode source = profile.hasNonNull("email") ? profile : registration(key);
    String typed = source.path("email").asString("").strip();
    String email = Mail.inAscii(typed);
    if (!typed.isEmpty() && !Mail.isAddress(email)) {
      badAddresses.report("bidder " + key.bidder());
      return "";
    }
    return email;
  }

  private Verdict outbid(Notice.Key key, Wording.Draft draft) throws IOException {
    JsonNode lot = entry(key.sale(), key.lot());
    while (lot.path("bids_carried").asBoolean(false)) {
      lot = entry(key.sale(), lot.path("reoffered_as").asString());
    }
    if (!lot.hasNonNull("price") || lot.path("leader").asString("").equals(key.bidder())) {
      return DROP;
    }
    if (status(lot).equals("hammered")) {
      return new Verdict.Later(clock.millis() + LOOK_AGAIN_MS);
    }
    return takesBids(lot) ? draft.outbid(lot) : DROP;
  }

  /** A pause or an outage moves an end with no event of the lot's. */
  private Verdict closingSoon(JsonNode lot, long cameAt, Wording.Draft draft) {
    long now = clock.millis();
    long due = time(lot, "ends_at") - SOON_MS;
    if (!takesBids(lot)) {
      return DROP;
    }
    if (lot.has("paused_at")) {
      return new Verdict.Later(now + LET_BE_MS);
    }
    if (cameAt >= due) {
      return DROP;
    }
    return due > now ? new Verdict.Later(due) : draft.closingSoon(lot);
  }

  private Verdict result(Notice.Key key, Wording.Draft draft, Notice.@Nullable Told told)
      throws IOException {
    JsonNode lot = entry(key.sale(), key.lot());
    // Bids that were carried have no result yet, but a win that was cancelled must be taken back.
    boolean toldOfWin = told != null && told.gist().startsWith("won");
    if (lot.path("bids_carried").asBoolean(false) && !toldOfWin) {
      return DROP;
    }
    if (!lot.has("settlement")) {
      return toldOfWin && !lot.isMissingNode() ? draft.undecided(lot) : DROP;
    }
    JsonNode owed = lot.get("settlement");
    for (JsonNode adjustment : owed.path("adjustments")) {
      owed = adjustment;
    }
    boolean won = owed.path("buyer").asString("").equals(key.bidder());
    Message message = won ? draft.won(lot, owed) : draft.lost(lot, owed);
    return told != null && told.gist().equals(message.gist()) ? DROP : message;
  }

  private static boolean isApproved(JsonNode registration) {
    return status(registration).equals("approved")
        && !registration.path("house_status").asString("").equals("barred");
  }

  private static boolean takesBids(JsonNode lot) {
    return status(lot).equals("open") || status(lot).equals("upcoming");
  }

  private static String status(JsonNode json) {
    return json.path("status").asString("");
  }

  private JsonNode registration(Notice.Key key) throws IOException {
    return api.get(Addresses.sale(key.sale()) + "/bidders/" + Addresses.escape(key.bidder()));
  }

  private JsonNode entry(String sale, String lot) throws IOException {
    return api.get(Addresses.entry(sale, lot));
  }
}
