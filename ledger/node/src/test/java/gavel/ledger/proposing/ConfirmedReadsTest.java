package gavel.ledger.proposing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import gavel.ledger.StillLoop;
import gavel.ledger.disk.DamagedDiskException;
import gavel.ledger.proposing.ConfirmedReads.Reader;
import gavel.protocol.auction.Actor;
import gavel.protocol.wire.Reply.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConfirmedReadsTest {
  private static final Reader CROWD = stranger("big", true);

  private final StillLoop loop = new StillLoop();
  private final ReadTurns turns = new ReadTurns(loop);
  private final ConfirmedReads reads = new ConfirmedReads(turns);
  private final List<Status> answers = new ArrayList<>();

  private static Reader stranger(String sale, boolean isList) {
    return Reader.of(sale, Actor.getDefaultInstance(), isList);
  }

  private static Reader named(String name, Actor.Role role) {
    return Reader.of("big", Actor.newBuilder().setSubject(name).setRole(role).build(), true);
  }

  private void add(ConfirmedReads shard, int count, int bytes, int millis) {
    ByteString result = ByteString.copyFrom(new byte[bytes]);
    for (int i = 0; i < count; i++) {
      shard.add(
          CROWD,
          0,
          () -> {
            loop.millis += millis;
            return result;
          },
          (status, _) -> answers.add(status));
    }
  }

  private List<Status> addOne(Reader reader) {
    List<Status> own = new ArrayList<>();
    reads.add(reader, 0, () -> ByteString.EMPTY, (status, _) -> own.add(status));
    return own;
  }

  @Test
  void shortAnswersAllShareOneRound() {
    add(reads, 10_000, 200, 0);
    reads.confirmed(1);
    for (int turn = 0; turn < 4; turn++) {
      turns.turn();
    }
    assertThat(answers).hasSize(10_000).containsOnly(Status.OK);
  }

  @Test
  void slowReadsAreSpreadOverTurnsWhateverTheirShards() {
    for (int shard = 0; shard < 10; shard++) {
      ConfirmedReads own = new ConfirmedReads(turns);
      add(own, 1, 0, 2);
      own.confirmed(1);
    }
    for (int turn = 1; turn <= 5; turn++) {
      turns.turn();
      assertThat(answers).hasSize(2 * turn).containsOnly(Status.OK);
    }
  }

  @Test
  void longAnswersAreSpreadOverTurns() {
    add(reads, 10, 300 << 10, 0);
    reads.confirmed(1);
    for (int turn = 1; turn <= 5; turn++) {
      turns.turn();
      assertThat(answers).hasSize(2 * turn).containsOnly(Status.OK);
    }
  }

  @Test
  void aSingleReadDoesNotWaitForLists() {
    add(reads, 100, 300 << 10, 0);
    List<Status> single = addOne(stranger("big", false));
    reads.confirmed(0);
    turns.turn();
    assertThat(single).isEmpty();

    reads.confirmed(1);
    turns.turn();
    assertThat(single).containsExactly(Status.OK);
    assertThat(answers).hasSize(2);

    reads.abandon();
    turns.turn();
    assertThat(answers).hasSize(100).endsWith(Status.NOT_OWNER);
  }

  @Test
  void aCrowdDelaysNeitherAnotherSaleNorStaff() {
    add(reads, 1000, 0, 1);
    List<Status> otherSale = addOne(stranger("small", true));
    List<Status> staff = addOne(named("clerk", Actor.Role.CLERK));
    reads.confirmed(1);
    turns.turn();
    assertThat(otherSale).containsExactly(Status.OK);
    assertThat(staff).containsExactly(Status.OK);
  }

  @Test
  void readsThatNobodyWaitsForAnyMoreAreNotWorkedThrough() {
    add(reads, 1000, 0, 50);
    reads.confirmed(1);
    for (int turn = 0; turn < 21; turn++) {
      turns.turn();
    }
    assertThat(answers).hasSize(1000).filteredOn(Status.OK::equals).hasSize(20);
  }

  @Test
  void strangersCannotTakeAllTheRoom() {
    int megabytes = (int) (ReadTurns.MAX_BYTES >> 20);
    for (int i = 0; i < megabytes; i++) {
      reads.add(CROWD, 1 << 20, () -> ByteString.EMPTY, (status, _) -> answers.add(status));
    }
    assertThat(answers).hasSize(megabytes / 2 + 1).containsOnly(Status.OVERLOADED);
    List<Status> staff = new ArrayList<>();
    reads.add(
        named("clerk", Actor.Role.CLERK),
        1 << 20,
        () -> ByteString.EMPTY,
        (status, _) -> staff.add(status));
    assertThat(staff).isEmpty();
  }

  @Test
  void aSignedInCrowdDelaysNeitherAnotherSaleNorStaff() {
    for (int i = 0; i < 3000; i++) {
      reads.add(
          named("bidder " + i, Actor.Role.BIDDER),
          0,
          () -> {
            loop.millis++;
            return ByteString.EMPTY;
          },
          (_, _) -> {});
    }
    List<Status> otherSale = addOne(stranger("small", true));
    List<Status> staff = addOne(named("clerk", Actor.Role.CLERK));
    reads.confirmed(1);
    turns.turn();
    assertThat(otherSale).containsExactly(Status.OK);
    assertThat(staff).containsExactly(Status.OK);
  }

  @Test
  void anotherHousesStaffDoNotDelayASalesOwn() {
    var admin = Actor.newBuilder().setRole(Actor.Role.ADMIN).setHouse("rival");
    for (int i = 0; i < 3000; i++) {
      reads.add(
          ConfirmedReads.Reader.of("s", admin.setSubject("admin " + i).build(), true),
          0,
          () -> {
            loop.millis++;
            return ByteString.EMPTY;
          },
          (_, _) -> {});
    }
    List<Status> own = addOne(ConfirmedReads.Reader.of("s", admin.setHouse("own").build(), true));
    reads.confirmed(1);
    turns.turn();
    assertThat(own).containsExactly(Status.OK);
  }

  @Test
  void strangersWhoTakeAllThatTheyCanLeaveRoomForOtherWatches() {
    for (int sale = 0; sale < 5; sale++) {
      List<Status> refused;
      do {
        refused = addOne(stranger("flooded " + sale, true));
      } while (refused.isEmpty());
    }
    List<Status> otherSale = addOne(stranger("small", false));
    List<Status> sameSale = addOne(stranger("flooded 0", false));
    reads.confirmed(1);
    turns.turn();
    assertThat(otherSale).containsExactly(Status.OK);
    assertThat(sameSale).containsExactly(Status.OK);
  }

  @Test
  void aReadThatThrowsIsRefusedAndTheNextIsAnswered() {
    reads.add(
        CROWD,
        0,
        () -> {
          throw new IllegalStateException("a bug");
        },
        (status, _) -> answers.add(status));
    add(reads, 1, 200, 0);
    reads.confirmed(1);
    turns.turn();
    assertThat(answers).containsExactly(Status.OVERLOADED, Status.OK);
  }

  @Test
  void aReadThatFindsTheDiskDamagedStillStopsTheNode() {
    var damage = new DamagedDiskException("a bad checksum", new IOException());
    reads.add(
        CROWD,
        0,
        () -> {
          throw damage;
        },
        (_, _) -> {});
    reads.confirmed(1);
    assertThatThrownBy(turns::turn).isSameAs(damage);
  }
}
