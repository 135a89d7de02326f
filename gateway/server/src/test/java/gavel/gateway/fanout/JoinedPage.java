package gavel.gateway.fanout;

import static gavel.gateway.fanout.SeededLane.LOTS;
import static gavel.gateway.fanout.SeededLane.SALE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import gavel.gateway.json.Fields;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** A page that watches all of a {@link SeededLane}'s lots. One in three has a part in them. */
abstract class JoinedPage {
  final FakeSockets.Socket socket;
  final Screen screen;
  final List<String> told = new ArrayList<>();
  private final boolean hasPart;

  JoinedPage(SeededLane lane, FakeSockets sockets, Fanout fanout) {
    socket = sockets.new Socket(this::take);
    screen = fanout.open(socket, this::newWatch);
    hasPart = lane.random.nextInt(3) == 0;
    screen.join(SALE);
  }

  abstract void take(List<byte[]> frames);

  /** Joins as a page that holds this version of every lot. */
  void join(long version) {
    screen.join(SALE);
    String lots = IntStream.range(0, LOTS).mapToObj(n -> "\"" + n + "\"").collect(joining(","));
    String versions = String.join(",", Collections.nCopies(LOTS, "" + version));
    String join =
        "{\"sale\":\"%s\",\"lots\":[%s],\"versions\":[%s]}".formatted(SALE, lots, versions);
    Join.of(Fields.parse(join.getBytes(UTF_8)), LOTS).applyTo(screen);
  }

  private Watch newWatch(Screen on, Feed feed) {
    return new Watch(on, feed) {
      @Override
      protected boolean isPlain() {
        return !hasPart;
      }
    };
  }
}
