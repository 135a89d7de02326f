package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.FairQueue;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Answers the pages of houses' lists one at a time, with rests between, since this thread also
 * orders bids and its links carry them. Houses take turns, so a crowd delays only its own.
 */
final class ListTurns {
  static final int MAX_WAITING = 2_048;

  /** A page that came after its relay had given up would be made in vain, and asked for again. */
  private static final long LONGEST_WAIT_MILLIS = Deadlines.PEER_CALL * 3 / 4;

  /** So few are late for a pause and not for a crowd, and their relays will ask again. */
  private static final int FEW_WAITING = 8;

  /** So lists take at most a quarter of the thread. */
  private static final int RESTS_A_PAGE = 3;

  /** And at most 16 MB a second of its links. */
  private static final int NANOS_A_BYTE = 64;

  /** A shorter rest is added to the next, since a timer would cost more. */
  private static final long SHORTEST_REST_NANOS = 2_000_000;

  /** A pause of the process is no page's cost. */
  private static final long LONGEST_REST_NANOS = 100_000_000;

  private record Due(String house, Consumer<Answer> reply, Supplier<Answer> page, long since) {}

  private final Loop loop;
  private final DirectoryLog log;
  private final FairQueue<String, Due> line = new FairQueue<>();
  private final Map<String, Integer> waitingByHouse = new HashMap<>();
  private int waiting;
  private long restOwed;

  ListTurns(Loop loop, DirectoryLog log) {
    this.loop = loop;
    this.log = log;
  }

  /** Answers from a confirmed copy. A house may hold only as many places as it leaves free. */
  void read(String house, Consumer<Answer> reply, Supplier<Answer> page) {
    if (waitingByHouse.getOrDefault(house, 0) >= MAX_WAITING - waiting) {
      reply.accept(ControlAnswers.OVERLOADED);
      return;
    }
    waiting++;
    waitingByHouse.merge(house, 1, Integer::sum);
    var due = new Due(house, reply, page, loop.millis());
    log.confirm(
        stillOwner -> {
          if (stillOwner) {
            line.add(house, "", due);
            serve();
          } else {
            end(due, ControlAnswers.NOT_OWNER);
          }
        });
  }

  private void serve() {
    while (restOwed < SHORTEST_REST_NANOS && !line.isEmpty()) {
      Due due = line.next();
      long start = loop.nanos();
      boolean isLate =
          loop.millis() - due.since() >= LONGEST_WAIT_MILLIS
              && waitingByHouse.getOrDefault(due.house(), 0) > FEW_WAITING;
      Answer answer = isLate ? ControlAnswers.OVERLOADED : due.page().get();
      end(due, answer);
      restOwed +=
          Math.max(
              RESTS_A_PAGE * (loop.nanos() - start),
              (long) NANOS_A_BYTE * answer.getSerializedSize());
      if (restOwed >= SHORTEST_REST_NANOS) {
        loop.schedule(Math.min(restOwed, LONGEST_REST_NANOS), this::rested);
      }
    }
  }

  private void rested() {
    restOwed = 0;
    serve();
  }

  private void end(Due due, Answer answer) {
    waiting--;
    waitingByHouse.computeIfPresent(due.house(), (_, held) -> held == 1 ? null : held - 1);
    due.reply().accept(answer);
  }
}
