package gavel.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.auction.state.Records;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.FeedEvent;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** An event of the feed in JSON, which is also a webhook's body. */
public final class FeedJson {
  private static final int ID_DIGEST_BYTES = 12;

  /** Those that a webhook may ask for. */
  public static final List<String> TYPES =
      Arrays.stream(Event.Type.values())
          .filter(type -> type != Event.Type.UNRECOGNIZED)
          .map(JsonWriter::wordFor)
          .toList();

  private FeedJson() {}

  /** It is in ASCII, so it can stand in a header. No recovery gives a sequence out again. */
  public static String id(FeedEvent event) {
    if (event.hasLost()) {
      FeedEvent.Lost lost = event.getLost();
      return "lost_%d_%d_%d".formatted(lost.getEpoch(), lost.getKept(), lost.getSince());
    }
    if (event.hasDeletedIn()) {
      return "deleted_%d_%d".formatted(event.getDeletedIn(), event.getPosition());
    }
    byte[] history = Records.sha256((event.getSale() + "\0" + event.getLot()).getBytes(UTF_8));
    String digest = HexFormat.of().formatHex(history, 0, ID_DIGEST_BYTES);
    return "evt_" + digest + "_" + event.getEvent().getSequence();
  }

  public static byte[] body(FeedEvent event) {
    return JsonWriter.object(out -> event(out, event));
  }

  public static void event(JsonWriter out, FeedEvent event) {
    out.text("id", id(event)).textOrNull("sale", event.getSale()).textOrNull("lot", event.getLot());
    if (event.hasLost()) {
      out.text("type", "history_lost").time("since", event.getLost().getSince());
      return;
    }
    if (event.hasDeletedIn()) {
      out.text("type", "events_deleted");
      return;
    }
    Event line = event.getEvent();
    LotJson.event(out, line);
    if (line.getType() == Event.Type.BID_ACCEPTED) {
      out.textOrNull("leader", line.getLeading() ? line.getBidder() : event.getPreviousLeader())
          .textOrNull("previous_leader", event.getPreviousLeader());
    }
  }
}
