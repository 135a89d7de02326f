package gavel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadsTest {
  private final StillLoop loop = new StillLoop();
  private final Reads reads = new Reads(loop);
  private final List<Status> answers = new ArrayList<>();

  private void add(int count, int bytes) {
    ByteString result = ByteString.copyFrom(new byte[bytes]);
    for (int i = 0; i < count; i++) {
      reads.add(() -> result, (status, _) -> answers.add(status), true);
    }
  }

  @Test
  void shortAnswersAllShareOneRound() {
    add(10_000, 200);
    reads.confirmed(1);
    assertThat(answers).hasSize(10_000);
    assertThat(reads.needsRound()).isFalse();
  }

  @Test
  void slowReadsAreSpreadOverRoundsHoweverShortTheirAnswers() {
    for (int i = 0; i < 10; i++) {
      reads.add(
          () -> {
            loop.millis += 3;
            return ByteString.EMPTY;
          },
          (status, _) -> answers.add(status),
          true);
    }
    for (int round = 1; round <= 5; round++) {
      assertThat(reads.needsRound()).isTrue();
      reads.confirmed(round);
      assertThat(answers).hasSize(2 * round).containsOnly(Status.OK);
    }
    assertThat(reads.needsRound()).isFalse();
  }

  @Test
  void aSingleReadDoesNotWaitForLists() {
    add(100, 300 << 10);
    List<Status> single = new ArrayList<>();
    reads.add(() -> ByteString.EMPTY, (status, _) -> single.add(status), false);
    reads.confirmed(0);
    assertThat(single).isEmpty();

    reads.confirmed(1);
    assertThat(single).containsExactly(Status.OK);
    assertThat(answers).hasSize(2);

    reads.abandon();
    assertThat(answers).hasSize(100).endsWith(Status.NOT_OWNER);
  }

  @Test
  void longAnswersAreSpreadOverRounds() {
    add(10, 300 << 10);
    for (int round = 1; round <= 5; round++) {
      assertThat(reads.needsRound()).isTrue();
      reads.confirmed(round);
      assertThat(answers).hasSize(2 * round).containsOnly(Status.OK);
    }
    assertThat(reads.needsRound()).isFalse();
  }
}
