package gavel.ledger.proposing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ledger.StillLoop;
import gavel.ports.Deadlines;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandQueueTest {
  private static final ByteString BID = ByteString.copyFrom(new byte[100]);

  private final StillLoop loop = new StillLoop();
  private final QueueRoom room = new QueueRoom();
  private final CommandQueue commandQueue = new CommandQueue(loop, room);
  private final List<Long> refusedAfter = new ArrayList<>();

  /** An owner that logs 10,240 commands a second would take 5 s to work off a full queue. */
  @ParameterizedTest
  @ValueSource(ints = {12, 30, 200})
  void pastCapacityEveryBatchIsFullAndWorthLogging(int offeredAMilli) {
    int logged = 0;
    for (loop.millis = 1; loop.millis <= 10_000; loop.millis++) {
      offer(offeredAMilli);
      if (loop.millis % 50 == 0) {
        List<CommandQueue.Waiting> batch = commandQueue.takeBatch();
        assertThat(loop.millis - batch.getFirst().since())
            .isLessThanOrEqualTo(Deadlines.QUEUE + 50);
        logged += batch.size();
      }
    }
    assertThat(logged).isGreaterThan(200 * CommandQueue.BATCH_COMMANDS * 95 / 100);
    assertThat(refusedAfter).isNotEmpty().allMatch(millis -> millis <= Deadlines.QUEUE + 50);
  }

  @Test
  void aBurstThatIsWorkedOffInTimeIsNotRefused() {
    offer(40_000);
    for (; !commandQueue.isEmpty(); loop.millis += 4) {
      commandQueue.takeBatch();
    }
    assertThat(refusedAfter).isEmpty();
  }

  @Test
  void aStallInAnEveningsStormIsNotOverload() {
    for (; loop.millis < 1200; loop.millis++) {
      offer(7);
    }
    for (; !commandQueue.isEmpty(); loop.millis += 4) {
      offer(28);
      commandQueue.takeBatch();
    }
    assertThat(refusedAfter).isEmpty();
  }

  @Test
  void longCommandsShareOneSmallRoomOnTheNodeAndLeaveBidsTheirs() {
    ByteString save = ByteString.copyFrom(new byte[256 << 10]);
    CommandQueue other = new CommandQueue(loop, room);
    List<Status> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      (i % 2 == 0 ? commandQueue : other).offer(save, 0, (status, _) -> answers.add(status));
    }
    assertThat(answers).hasSize(100 - 32).containsOnly(Status.OVERLOADED);
    offer(1000);
    assertThat(refusedAfter).isEmpty();
    assertThat(commandQueue.isFull()).isFalse();

    CommandQueue.Waiting logged = other.takeBatch().getFirst();
    assertThat(room.hasRoomForBulk()).as("until it is applied").isFalse();
    logged.answer().give(Status.OK, ByteString.EMPTY);
    assertThat(room.hasRoomForBulk()).isTrue();
    while (!commandQueue.isEmpty()) {
      commandQueue.takeBatch();
    }
    other.abandon();
    assertThat(room.bytes).isZero();
  }

  @Test
  void aRegistrationIsGatheredWithBidsButACloseIsNot() {
    var lane = new CommandQueue.Sender(new Credits(loop).open(_ -> {}), Deadlines.QUEUE);
    commandQueue.offer(ByteString.copyFromUtf8("register"), 0, lane, (_, _) -> {});
    assertThat(commandQueue.mayGather()).isTrue();
    commandQueue.addOwn(ByteString.copyFromUtf8("close"), (_, _) -> {});
    assertThat(commandQueue.mayGather()).isFalse();
  }

  @Test
  void aHandOverIsNotOverload() {
    for (; loop.millis < 1500; loop.millis++) {
      commandQueue.hold();
      offer(7);
    }
    assertThat(commandQueue.takeBatch()).hasSize(CommandQueue.BATCH_COMMANDS);
    assertThat(refusedAfter).isEmpty();
  }

  @Test
  void theOwnersOwnCommandsOutlastTheRest() {
    ByteString close = ByteString.copyFromUtf8("close");
    commandQueue.addOwn(close, (status, _) -> assertThat(status).isEqualTo(Status.OK));
    offer(2000);
    loop.millis = Deadlines.QUEUE;
    assertThat(commandQueue.takeBatch().getFirst().command()).isEqualTo(close);
    assertThat(refusedAfter).isNotEmpty();
  }

  @Test
  void aCommandWhoseLaneHasLittlePatienceLeftIsDroppedSooner() {
    List<Status> answers = new ArrayList<>();
    var hurried = new CommandQueue.Sender(null, Deadlines.queueing(400));
    commandQueue.offer(BID, 0, hurried, (status, _) -> answers.add(status));
    offer(2000);
    loop.millis = 400;
    assertThat(commandQueue.takeBatch()).hasSize(CommandQueue.BATCH_COMMANDS);
    assertThat(answers).containsExactly(Status.OVERLOADED);
    assertThat(refusedAfter).isEmpty();
  }

  private void offer(int count) {
    long at = loop.millis;
    for (int i = 0; i < count; i++) {
      commandQueue.offer(
          BID,
          at,
          (status, _) -> {
            assertThat(status).isEqualTo(Status.OVERLOADED);
            refusedAfter.add(loop.millis - at);
          });
    }
  }

  @Test
  void whatIsSetAsideIsBoundedInBytesOnTheNodeAndLeavesOtherSalesRoom() {
    var longest = waitingWith(ByteString.copyFrom(new byte[4_000]));
    int setAside = 0;
    while (setAside < 50_000 && commandQueue.setAside("flooded", longest)) {
      setAside++;
    }
    assertThat(4_000L * setAside).isLessThan(QueueRoom.MAX_SET_ASIDE_BYTES);
    CommandQueue other = new CommandQueue(loop, room);
    assertThat(other.setAside("flooded", longest)).isFalse();
    assertThat(other.setAside("quiet", longest)).isTrue();

    for (; setAside > 0; setAside--) {
      commandQueue.takeUp("flooded", longest);
    }
    for (int bid = 0; bid < 50_000; bid++) {
      assertThat(commandQueue.setAside("flooded", waitingWith(BID))).isTrue();
    }
  }

  private static CommandQueue.Waiting waitingWith(ByteString command) {
    return new CommandQueue.Waiting(command, (_, _) -> {}, 0, 0, CommandQueue.Sender.UNKNOWN);
  }
}
