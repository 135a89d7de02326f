package gavel.auction.catalogue;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.SECOND;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Withdraw;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimetableTest {
  private static final long EIGHT = at("20:00:00");

  private final Saleroom room = Saleroom.of(terms());

  private static LotSpec.Builder inTurn(String id) {
    return lot(id).clearEndsAt();
  }

  private static CatalogueFile.Builder from(long firstClose) {
    return CatalogueFile.newBuilder().setFirstClose(firstClose);
  }

  /** Imports a file, and checks that doing so again changes nothing. */
  private void load(CatalogueFile.Builder file, LotSpec.Builder... lots) {
    send(file, lots);
    assertThat(send(file, lots).getImported().getUnchanged()).isEqualTo(lots.length);
  }

  private Result send(CatalogueFile.Builder file, LotSpec.Builder... lots) {
    Result result = Result.getDefaultInstance();
    for (ByteString step :
        ImportSteps.of(room.staff().setPutLots(list(lots).setFile(file)).build())) {
      result = accepted(parse(room.entry(step).getFirst()));
    }
    room.closeDue();
    return result;
  }

  private void pauseForFiveMinutes() {
    accepted(room.pause());
    room.tickUntil(room.now + 5 * MINUTE);
    accepted(room.resume());
  }

  @Test
  void aFirstLotWithItsOwnTimeDoesNotMoveTheRest() {
    load(from(EIGHT), lot("1").setEndsAt(at("19:30:00")), inTurn("2"));
    assertThat(room.end("2")).isEqualTo(EIGHT + 30 * SECOND);
  }

  @Test
  void aNewLotFollowsARowWithItsOwnTime() {
    load(from(EIGHT), inTurn("1"));
    load(CatalogueFile.newBuilder(), inTurn("1"), lot("2").setEndsAt(at("23:00:00")), inTurn("3"));
    assertThat(room.end("3")).isEqualTo(at("23:00:30"));
  }

  @Test
  void theLotsBeforeAShortFileAreSearchedInSteps() {
    var lots = IntStream.rangeClosed(1, 5_000).mapToObj(n -> inTurn("" + n));
    send(from(EIGHT).setGapMs(SECOND), lots.toArray(LotSpec.Builder[]::new));
    room.runUntil(room.now + 5 * SECOND);
    load(CatalogueFile.newBuilder(), lot("5001").setEndsAt(EIGHT));
    var file = list(inTurn("5001"), inTurn("5002")).setFile(CatalogueFile.newBuilder());
    var steps = ImportSteps.of(room.staff().setPutLots(file).build());

    List<Integer> asked = new ArrayList<>();
    Result answer = parse(room.entry(steps.getFirst()).getFirst());
    while (answer.hasProgress() && asked.size() < 10) {
      asked.add(answer.getProgress().getNext());
      answer = parse(room.entry(steps.get(asked.getLast())).getFirst());
    }

    assertThat(asked).containsExactly(1, 1, 1, 2);
    assertThat(answer.getRefusal().getDetail()).contains("after that of lot \"5000\"");
  }

  @Test
  void aGapPlacesANewLotAfterThoseThatAPauseMoved() {
    load(from(EIGHT).setGapMs(SECOND), inTurn("1"), inTurn("2"));
    pauseForFiveMinutes();
    load(CatalogueFile.newBuilder().setGapMs(SECOND), inTurn("1"), inTurn("2"), inTurn("3"));
    assertThat(room.end("3")).isEqualTo(at("20:05:02"));
    load(from(EIGHT).setGapMs(SECOND), inTurn("1"), inTurn("2"), inTurn("3"), inTurn("4"));
    assertThat(room.end("4")).isEqualTo(at("20:05:03"));
  }

  @Test
  void aLaterFirstCloseKeepsTheSpacingOfALotAddedAfterAPause() {
    load(from(EIGHT), inTurn("1"), inTurn("2"));
    pauseForFiveMinutes();
    load(from(EIGHT), inTurn("1"), inTurn("2"), inTurn("3"));
    load(from(at("21:00:00")), inTurn("1"), inTurn("2"), inTurn("3"));
    assertThat(room.end("1")).isEqualTo(at("21:00:00"));
    assertThat(room.end("3")).isEqualTo(at("21:01:00"));
  }

  @Test
  void aLotReofferedInALongPauseEndsWithItsNeighbour() {
    load(CatalogueFile.newBuilder(), lot("1"), lot("2"));
    accepted(room.pause());
    room.tickUntil(at("20:30:00"));
    accepted(room.send(room.staff().setReoffer(Reoffer.newBuilder().setLot("1"))));
    room.runUntil(at("20:31:00"));
    accepted(room.resume());
    assertThat(room.end("1-R")).isEqualTo(room.end("2")).isEqualTo(at("21:31:00"));
  }

  @Test
  void aWithdrawnLotsTurnMovesWithAPause() {
    var file = from(EIGHT).setGapMs(30 * SECOND);
    load(file, inTurn("1"), inTurn("2"), inTurn("3"));
    accepted(room.send(room.staff().setWithdraw(Withdraw.newBuilder().setLot("3"))));
    pauseForFiveMinutes();
    assertThat(send(file, inTurn("1"), inTurn("2"), inTurn("3")).getImported().getUnchanged())
        .isEqualTo(3);
    load(CatalogueFile.newBuilder(), inTurn("1"), inTurn("2"), inTurn("3"), inTurn("4"));
    assertThat(room.end("4")).isEqualTo(room.end("2") + MINUTE);
  }
}
