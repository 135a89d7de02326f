package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.MILLISECOND;
import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import gavel.gateway.json.Fields;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** A client that takes its time over each write, and fails if any version goes back. */
final class SlowReader {
  private static final long NANOS_A_WRITE = 20_000;

  final Screen screen;
  final FakeSockets.Socket socket;
  final Set<Integer> watched = new TreeSet<>();

  /** Each lot's version on the client's display, and the lots that are marked as out of date. */
  final long[] shown = new long[LOTS];

  final Set<Integer> stale = new TreeSet<>();

  /** How long it takes to read a write. At 0 its socket never fills. */
  long readNanos;

  int updates;

  private final SeededLane lane;
  private final boolean joins;

  /** The highest version that the client has learnt of in any way. */
  private final long[] known = new long[LOTS];

  private final Map<Long, Integer> lotsByRef = new HashMap<>();
  private List<byte[]> unread = List.of();
  private long readAt;

  SlowReader(SeededLane lane, Fanout fanout, FakeSockets sockets) {
    this.lane = lane;
    joins = lane.random.nextBoolean();
    long[] millis = {0, 0, 5, 80, 900, 1_000_000};
    readNanos = millis[lane.random.nextInt(millis.length)] * MILLISECOND;
    socket = sockets.new Socket(this::written);
    screen = fanout.open(socket, Watch::new);
  }

  /** Starts or stops watching a lot. */
  void toggle(int lot) {
    boolean starts = !watched.remove(lot) && watched.add(lot);
    if (starts) {
      // Nothing older than the lot's state of this moment may follow.
      mention(lot);
    }
    if (joins) {
      List<String> lots = watched.stream().map(each -> "\"" + each + "\"").toList();
      List<Long> held = watched.stream().map(each -> shown[each]).toList();
      String join = "{\"sale\":\"%s\",\"lots\":%s,\"versions\":%s}".formatted(SALE, lots, held);
      screen.join(SALE);
      Join.of(Fields.parse(join.getBytes(UTF_8)), LOTS).applyTo(screen);
    } else if (starts) {
      screen.watches.watch(SeededLane.topic(lot), 0);
    } else {
      screen.watches.unwatch(SeededLane.topic(lot));
    }
  }

  /** Gets a receipt with the lot's newest version, of which the lane may have yet to hear. */
  void receipt(int lot) {
    screen.watches.answered(SeededLane.topic(lot), lane.versions[lot]);
    mention(lot);
  }

  /** Reads the last write, if it has had the time. */
  void read() {
    if (socket.isBlocked() && lane.nanos() - readAt >= readNanos) {
      unread.forEach(this::take);
      socket.unsentBytes = 0;
      screen.resume(Priority.IN_ORDER);
    }
  }

  /** A blocked client gets none, so that all that waits for it is the fan-out's doing. */
  private void mention(int lot) {
    if (!socket.isBlocked()) {
      String json =
          "{\"type\":\"receipt\",\"lot\":\"%d\",\"version\":%d}".formatted(lot, lane.versions[lot]);
      screen.send(Frames.text(json.getBytes(UTF_8)), Priority.FIRST);
    }
  }

  private void written(List<byte[]> frames) {
    lane.spend(NANOS_A_WRITE);
    if (readNanos == 0) {
      frames.forEach(this::take);
    } else {
      unread = frames;
      readAt = lane.nanos();
      socket.unsentBytes = frames.stream().mapToInt(frame -> frame.length).sum();
    }
  }

  private void take(byte[] frame) {
    byte[] payload = Arrays.copyOfRange(frame, frame[1] == 126 ? 4 : 2, frame.length);
    switch (frame[0] & 0x0F) {
      case 1 -> take(Fields.parse(payload));
      case 2 -> takeUpdate(CodedInputStream.newInstance(payload));
      default -> lane.schedule(MILLISECOND, screen::probeAnswered);
    }
  }

  private void take(Fields message) {
    String type = message.text("type", 32);
    if (type.equals("same")) {
      message.idsOrEmpty("lots", LOTS).forEach(lot -> stale.remove(Integer.parseInt(lot)));
      return;
    }
    int lot = Integer.parseInt(message.id("lot"));
    switch (type) {
      case "receipt" -> known[lot] = Math.max(known[lot], message.money("version"));
      case "stale" -> stale.add(lot);
      case "lot" -> {
        lotsByRef.put(message.optionalMoney("ref"), lot);
        show(lot, message.money("version"), message.money("price"));
      }
      default -> throw new AssertionError("an unexpected " + type);
    }
  }

  private void takeUpdate(CodedInputStream in) {
    List<Long> numbers = new ArrayList<>();
    try {
      while (!in.isAtEnd()) {
        numbers.add(in.readUInt64());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A beat has only the time.
    if (numbers.size() > 1) {
      updates++;
      show(Objects.requireNonNull(lotsByRef.get(numbers.get(1))), numbers.get(2), numbers.get(4));
    }
  }

  private void show(int lot, long version, long price) {
    assertThat(version).as("the version of lot %d", lot).isGreaterThanOrEqualTo(known[lot]);
    assertThat(price).isEqualTo(100 * version);
    known[lot] = version;
    shown[lot] = version;
    stale.remove(lot);
  }
}
