package gavel.routing;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Bids that have no outcome yet. One that has finished is dropped when it becomes the oldest. */
final class OpenBids {
  private final PriorityQueue<Call> calls =
      new PriorityQueue<>(Comparator.comparingLong(call -> call.reading.from()));

  void add(Call bid) {
    oldest(_ -> false);
    calls.add(bid);
  }

  /** Adds those whose shard has yet to be found. */
  void report(Unrouted unrouted) {
    oldest(call -> call.shard != null);
    for (Call call : calls) {
      if (!call.finished && call.shard == null) {
        unrouted.add(call.sale, call.reading.from());
      }
    }
  }

  /** The oldest, after dropping those that no longer count. */
  @Nullable Call oldest(Predicate<Call> drop) {
    while (!calls.isEmpty() && (!isOpen(calls.element()) || drop.test(calls.element()))) {
      calls.remove();
    }
    return calls.peek();
  }

  Stream<Call> all() {
    return calls.stream().filter(OpenBids::isOpen);
  }

  private static boolean isOpen(Call call) {
    return call.isBid && !call.finished;
  }
}
