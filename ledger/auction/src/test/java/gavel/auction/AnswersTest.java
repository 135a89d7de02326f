package gavel.auction;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.store.StaffRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnswersTest {
  private static final String PROSE = "x".repeat(20_000);

  private final Saleroom room =
      Saleroom.of(terms().setDescription(PROSE), lot("1").setDescription(PROSE));

  private long storedBytes() {
    long[] bytes = {0};
    room.store.scan(
        new byte[] {0},
        new byte[] {-1},
        (key, value) -> {
          bytes[0] += key.length + value.length;
          return true;
        });
    return bytes[0];
  }

  private Command.Builder dropReserve() {
    return room.staff().setLowerReserve(LowerReserve.newBuilder().setLot("1"));
  }

  @Test
  void answersDoNotEachKeepACopyOfLongText() {
    long before = storedBytes();
    for (int i = 0; i < 100; i++) {
      accepted(room.pause());
      accepted(room.resume());
      accepted(room.send(dropReserve()));
    }
    assertThat(storedBytes() - before).isLessThan(300 * 500);
  }

  @Test
  void aCopyGetsTheSameBytesAfterTheTextHasChanged() {
    ByteString pause = room.staff().setPause(Pause.getDefaultInstance()).build().toByteString();
    ByteString drop = dropReserve().build().toByteString();
    List<ByteString> first = room.entry(pause, drop);
    assertThat(parse(first.getLast()).getLot().getSpec().getDescription()).isEqualTo(PROSE);
    room.open(terms(), lot("1"));
    assertThat(room.entry(pause, drop)).isEqualTo(first);
  }

  @Test
  void aCopyThatWasReadOtherwiseIsKnownOnlyByTheRequestAsSent() {
    var command = room.staff().setAsSent(ByteString.copyFromUtf8("sent")).setPutLot(lot("2"));
    var first = accepted(room.send(command));

    command.getPutLotBuilder().setOpening(1);
    assertThat(room.send(command)).isEqualTo(first);
    command.setAsSent(ByteString.copyFromUtf8("another"));
    assertThat(Saleroom.code(room.send(command))).isEqualTo("key_reused");
  }

  @Test
  void aMemberOfStaffWhoHasUsedUpTheAllowanceGetsOnlyEarlierAnswers() {
    var room = Saleroom.of(Saleroom.terms());
    var used = StaffRecord.newBuilder().setBytes(Answers.ALLOWANCE_BYTES - 1).build();
    room.store.put(Keys.staff(Saleroom.SALE, "alice").bytes(), used.toByteArray());
    var last = room.staff().setPause(Pause.getDefaultInstance());
    var answer = Saleroom.accepted(room.send(last));

    assertThat(Saleroom.code(room.resume())).isEqualTo("too_many_keys");
    assertThat(room.send(last)).isEqualTo(answer);
    Saleroom.accepted(room.send(last.setActor(Saleroom.actor("bob", Actor.Role.CLERK))));
  }
}
