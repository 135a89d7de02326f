package gavel.load.page;

import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One lot of a {@code clocks} message. */
record MovedClock(int lot, long from, long version, long endsAt) {
  static List<MovedClock> allOf(JsonNode message) {
    return IntStream.range(0, message.path("lots").size())
        .mapToObj(
            i ->
                new MovedClock(
                    message.path("lots").path(i).asInt(Board.CURRENT),
                    message.path("from").path(i).asLong(0),
                    message.path("versions").path(i).asLong(0),
                    message.path("ends").path(i).asLong(0)))
        .toList();
  }
}
