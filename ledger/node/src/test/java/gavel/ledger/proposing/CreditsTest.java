package gavel.ledger.proposing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.StillLoop;
import gavel.ports.Deadlines;
import gavel.ports.StateMachine;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lanes that obey their credit, 5 ms from an owner that logs a batch every 25 ms. */
class CreditsTest {
  private static final ByteString BID = ByteString.copyFrom(new byte[100]);
  private static final int LOGGED_A_SECOND = 40 * CommandQueue.BATCH_COMMANDS;

  private final StillLoop loop = new StillLoop();
  private final CommandQueue commandQueue = new CommandQueue(loop, new QueueRoom());
  private final Credits credits = new Credits(loop);
  private final List<Lane> lanes = new ArrayList<>();
  private final TreeMap<Long, List<Runnable>> due = new TreeMap<>();
  private long awayMillis = 5;
  private long commitMillis = 5;
  private long longestWait;
  private int grants;
  private int refused;

  private final class Lane {
    final int wantsAMilli;
    final Credits.Account account = credits.open(this::granted);
    int credit = StateMachine.FIRST_CREDIT;
    int unanswered;
    int sent;

    Lane(int wantsAMilli) {
      this.wantsAMilli = wantsAMilli;
    }

    void granted(int commands) {
      grants++;
      after(awayMillis, () -> credit = commands);
    }

    void send() {
      for (int i = 0; i < wantsAMilli && unanswered < credit; i++, unanswered++, sent++) {
        var sender = new CommandQueue.Sender(account, Deadlines.QUEUE);
        commandQueue.offer(
            BID, loop.millis, sender, account.received((status, _) -> answered(status)));
      }
    }

    void answered(Status status) {
      refused += status == Status.OK ? 0 : 1;
      after(awayMillis, () -> unanswered--);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 5", "4, 5", "48, 5", "480, 5", "4, 800"})
  void anOverloadedOwnerIsKeptBusyWithAShortQueueAndEqualShares(int count, int commit) {
    commitMillis = commit;
    Stream.generate(() -> new Lane(Math.ceilDiv(200, count))).limit(count).forEach(lanes::add);
    pass(4000);
    lanes.forEach(lane -> lane.sent = 0);
    refused = 0;
    longestWait = 0;
    pass(8000);
    assertThat(refused).isZero();
    assertThat(longestWait).isLessThan(175);
    assertThat(commandQueue.isFull()).isTrue();
    int all = 8 * LOGGED_A_SECOND;
    assertThat(lanes.stream().mapToInt(lane -> lane.sent).sum()).isGreaterThan(all * 95 / 100);
    assertThat(lanes).allSatisfy(lane -> assertThat(lane.sent).isGreaterThan(all / count * 2 / 3));
  }

  @ParameterizedTest
  @CsvSource({"1, 70, 95", "4, 70, 95", "4, 110, 95", "4, 150, 85", "48, 150, 95", "480, 40, 95"})
  void lanesThatAreFarAwayKeepItBusyToo(int count, int away, int percent) {
    awayMillis = away;
    Stream.generate(() -> new Lane(Math.ceilDiv(200, count))).limit(count).forEach(lanes::add);
    pass(4000);
    lanes.forEach(lane -> lane.sent = 0);
    pass(8000);
    assertThat(lanes.stream().mapToInt(lane -> lane.sent).sum())
        .isGreaterThan(8 * LOGGED_A_SECOND * percent / 100);
  }

  @Test
  void aBusyLaneGetsWhatTheQuietOnesLeave() {
    Stream.generate(() -> new Lane(1)).limit(5).forEach(lanes::add);
    lanes.add(new Lane(200));
    pass(10_000);
    assertThat(lanes.getFirst().sent).isGreaterThan(9500);
    assertThat(lanes.getLast().sent).isGreaterThan((LOGGED_A_SECOND - 5000) * 9);
  }

  @Test
  void anOwnerThatKeepsUpSendsNoGrants() {
    Stream.generate(() -> new Lane(1)).limit(7).forEach(lanes::add);
    pass(3000);
    assertThat(grants).isZero();
    assertThat(commandQueue.isFull()).isFalse();
  }

  @Test
  void commandsThatAreHeldAfterTheQueueKeepNoOthersBack() {
    commitMillis = Deadlines.UNDECIDED;
    lanes.add(new Lane(10));
    pass(1500);
    assertThat(lanes.getFirst().sent).isEqualTo(15_000);
  }

  private void after(long millis, Runnable task) {
    due.computeIfAbsent(loop.millis + millis, _ -> new ArrayList<>()).add(task);
  }

  private void pass(int millis) {
    for (int i = 0; i < millis; i++, loop.millis++) {
      while (!due.isEmpty() && due.firstKey() <= loop.millis) {
        due.pollFirstEntry().getValue().forEach(Runnable::run);
      }
      lanes.forEach(Lane::send);
      if (loop.millis % 25 == 0) {
        for (CommandQueue.Waiting logged : commandQueue.takeBatch()) {
          longestWait = Math.max(longestWait, loop.millis - logged.since());
          after(commitMillis, () -> logged.answer().give(Status.OK, BID));
        }
      }
      commandQueue.turnEnded();
      credits.review();
    }
  }
}
