package gavel.gateway;

import gavel.gateway.json.Problem;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** What one connection's request or answer has taken of the {@link BodyRoom}. */
final class HeldBody {
  private final Lane lane;
  private final Channel channel;
  private @Nullable Semaphore heldIn;
  private int heldBytes;

  HeldBody(Lane lane, Channel channel) {
    this.lane = lane;
    this.channel = channel;
  }

  static Problem noRoom() {
    return new Problem(503, "overloaded", "this gateway is holding too many large bodies");
  }

  /** Takes room for a body that has grown to this size; false if there is none. */
  boolean growTo(int bodyBytes, @Nullable HttpRequest request, boolean isAnswer) {
    int more = bodyBytes - HttpConnection.SMALL_BYTES - heldBytes;
    if (more <= 0) {
      return true;
    }
    if (heldIn == null) {
      heldIn = lane.bodyRoom().of(request != null && lane.api().isStaff(request), isAnswer);
    }
    Semaphore room = heldIn;
    boolean forPublic = room.equals(lane.bodyRoom().publicAnswers());
    while (!room.tryAcquire(more)) {
      if (!forPublic || !lane.dropSlowestReader()) {
        return false;
      }
    }
    heldBytes += more;
    lane.memory.charge(more);
    lane.sending(this, forPublic);
    return true;
  }

  void giveBack() {
    if (heldIn != null) {
      heldIn.release(heldBytes);
      lane.memory.charge(-heldBytes);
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
