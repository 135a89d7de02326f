package gavel.notify;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import tools.jackson.databind.JsonNode;

/** Follows the house's own history, since an approval for all its sales is an event of none. */
final class HouseApprovals {
  private final Api api;
  private final Outbox outbox;
  private final AtomicBoolean startsOver = new AtomicBoolean();

  /** It is not saved, since reading a change twice does no harm. */
  private long revision;

  HouseApprovals(Api api, Outbox outbox) {
    this.api = api;
    this.outbox = outbox;
  }

  /** A recovery may give out the same revisions again. Any thread may call this. */
  void startOver() {
    startsOver.set(true);
  }

  /** Reads as far as the history goes. It is for one thread. */
  void read() throws IOException, SQLException {
    if (startsOver.getAndSet(false)) {
      revision = 0;
    }
    JsonNode page;
    do {
      page = api.get("/v1/house/history?after=" + revision);
      for (JsonNode change : page.path("changes")) {
        long at = Judge.time(change, "at");
        if (change.path("type").asString("").equals("bidder_changed") && at >= outbox.since) {
          outbox.change(() -> note(change, at));
        }
        revision = change.path("revision").asLong();
      }
    } while (page.hasNonNull("next"));
  }

  private void note(JsonNode change, long at) throws SQLException {
    String bidder = change.path("bidder").asString();
    if (change.path("status").asString("").equals("approved")) {
      outbox.noteHouseApproval(bidder, at);
    } else {
      outbox.noteHouseWithdrawal(bidder, at);
    }
  }
}
