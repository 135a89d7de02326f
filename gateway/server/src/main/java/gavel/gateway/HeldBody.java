package gavel.gateway;

import gavel.gateway.admission.Places;
import gavel.gateway.json.Problem;
import gavel.ports.SharedBytes;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** What one connection's request or answer has taken of the {@link BodyRoom}. */
final class HeldBody {
  /** An answer to a command may be this long and be sent without room. */
  private static final int MOST_OVERDRAWN = 256 << 10;

  private final Lane lane;
  private final Channel channel;
  private final Places.Place place;
  private @Nullable SharedBytes heldIn;
  private Object holder = "";
  private int heldBytes;
  private int overdrawn;

  HeldBody(Lane lane, Channel channel, Places.Place place) {
    this.place = place;
    this.lane = lane;
    this.channel = channel;
  }

  static Problem noRoom() {
    return new Problem(503, "overloaded", "this gateway is holding too many large bodies");
  }

  static Problem noRoomForOutcome() {
    String why = "this gateway had no room for the answer; ask again with the same Idempotency-Key";
    return new Problem(503, "outcome_unknown", why);
  }

  /** Takes room for a body that has grown to this size; false if there is none. */
  boolean growTo(int bodyBytes, @Nullable HttpRequest request, boolean isAnswer) {
    int more = bodyBytes - HttpConnection.SMALL_BYTES - heldBytes;
    if (more <= 0) {
      return true;
    }
    if (heldIn == null) {
      String house = request == null ? null : lane.api().houseOfStaff(request);
      heldIn = lane.bodyRoom().of(house != null, isAnswer);
      holder = house != null ? house : place.sender();
    }
    SharedBytes room = heldIn;
    boolean forPublic = room.equals(lane.bodyRoom().publicAnswers());
    while (!room.take(holder, more)) {
      if (!forPublic || !lane.dropSlowestReader()) {
        return false;
      }
    }
    heldBytes += more;
    lane.memory.charge(more);
    lane.sending(this, forPublic);
    return true;
  }

  /** For a command's answer that found no room. Returns whether it may be sent all the same. */
  boolean overdraw(int bodyBytes) {
    if (bodyBytes > MOST_OVERDRAWN || !lane.memory.canSpare(bodyBytes)) {
      return false;
    }
    overdrawn = bodyBytes;
    lane.memory.charge(bodyBytes);
    return true;
  }

  void giveBack() {
    if (heldIn != null) {
      heldIn.giveBack(holder, heldBytes);
      lane.memory.charge(-heldBytes - overdrawn);
      overdrawn = 0;
      lane.sending(this, false);
      heldIn = null;
      heldBytes = 0;
    }
  }

  /** Frees its room at once, for someone who will read their answer. */
  void drop() {
    giveBack();
    channel.close();
  }
}
