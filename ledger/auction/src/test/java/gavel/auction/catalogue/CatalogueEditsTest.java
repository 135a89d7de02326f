package gavel.auction.catalogue;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.EventPage;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogueEditsTest {
  private final Saleroom room = Saleroom.of(terms());

  @Test
  void lotsAreListedInNaturalOrderAPageAtATime() {
    List<String> ordered = List.of("2", "007", "7", "10", "27", "27A", "27b", "100", "A9", "a10");
    ordered.reversed().forEach(id -> accepted(put(lot(id))));

    List<String> listed = new ArrayList<>();
    String after = "";
    do {
      LotPage page = room.ask(query(Query.Kind.LOTS).setLimit(3).setAfter(after)).getLots();
      page.getLotsList().forEach(entry -> listed.add(entry.getView().getLot()));
      after = page.getNext();
    } while (!after.isEmpty());

    assertThat(listed).isEqualTo(ordered);
  }

  @Test
  void aLongHistoryIsPagedWithoutGapsOrRepeats() {
    put(lot("1"));
    room.entry(
        Stream.generate(() -> room.bid("A", "1", 1, BidKind.MAX).build().toByteString())
            .limit(599)
            .toArray(ByteString[]::new));

    List<Long> sequences = new ArrayList<>();
    var query = query(Query.Kind.HISTORY).setLot("1");
    do {
      EventPage page = room.ask(query).getHistory();
      page.getEventsList().forEach(event -> sequences.add(event.getSequence()));
      query.setAfter(page.getNext());
    } while (!query.getAfter().isEmpty());

    assertThat(sequences).isEqualTo(LongStream.rangeClosed(1, 600).boxed().toList());
  }

  @Test
  void aListWithErrorsNamesThemAllAndCreatesNothing() {
    Result result =
        put(
            lot("1"),
            lot("1"),
            lot("2").setLowEstimate(300).setHighEstimate(200),
            lot("3").setEndsAt(at("18:00:00")).setTaxCode("X"));

    assertThat(result.getRefusal().getProblemsList())
        .extracting(Refusal.Problem::getIndex, Refusal.Problem::getField)
        .containsExactly(
            tuple(1, "lot"), tuple(2, "low_estimate"), tuple(3, "tax_code"), tuple(3, "ends_at"));
    assertThat(room.machine.openLots()).isZero();
  }

  @Test
  void aDryRunGivesTheSameCountsAndChangesNothing() {
    var dryRun = room.staff().setPutLots(list(lot("1"), lot("2")).setDryRun(true));
    assertThat(room.send(dryRun).getImported().getCreated()).isEqualTo(2);
    assertThat(room.machine.openLots()).isZero();
  }

  @Test
  void tenThousandLotsAreTheMostInOneList() {
    var list = PutLots.newBuilder();
    IntStream.range(0, 10_000).forEach(n -> list.addLots(lot("" + n)));
    assertThat(room.send(room.staff().setPutLots(list)).getImported().getCreated())
        .isEqualTo(10_000);
    assertThat(code(room.send(room.staff().setPutLots(list.addLots(lot("more"))))))
        .isEqualTo("too_large");
  }

  @Test
  void savingAgainUndoesNeitherAnExtensionNorAReserveThatWasLoweredUnderABid() {
    var spec = lot("1").setReserve(pounds(500));
    put(spec);
    room.tickUntil(at("19:59:30"));
    room.max("A", "1", 400);
    room.send(room.staff().setLowerReserve(LowerReserve.newBuilder().setLot("1")));
    room.runUntil(at("20:01:00"));
    LotView before = room.view("1");

    assertThat(code(put(spec))).isEqualTo("lot_conflict");
    assertThat(put(spec.clearReserve().setDescription("Chipped")).getImported().getUpdated())
        .isEqualTo(1);
    assertThat(room.view("1")).isEqualTo(before);
  }

  @Test
  void aSaveBeforeAnyBidPutsBackAReserveThatWasLowered() {
    var spec = lot("1").setReserve(pounds(500));
    put(spec);
    var lower = LowerReserve.newBuilder().setLot("1").setReserve(pounds(50));
    accepted(room.send(room.staff().setLowerReserve(lower)));

    assertThat(put(spec).getImported().getUpdated()).isEqualTo(1);
    assertThat(room.history("1").getLast().getDifference().getLotBefore().getReserve())
        .isEqualTo(pounds(50));
    assertThat(put(spec).getImported().getUnchanged()).isEqualTo(1);
    room.exact("A", "1", 100);
    assertThat(room.view("1").getReserveMet()).isFalse();
  }

  @Test
  void moneyTermsAreFixedByTheFirstBid() {
    put(lot("1"));
    accepted(put(lot("1").setOpening(pounds(50))));
    room.max("A", "1", 200);

    assertThat(code(put(lot("1")))).isEqualTo("lot_conflict");
    assertThat(code(put(lot("1").setOpening(pounds(50)).setReserve(1)))).isEqualTo("lot_conflict");
    var table = terms().addIncrements(SaleTerms.Increment.newBuilder().setStep(1));
    assertThat(code(room.send(room.staff().setPutSale(table)))).isEqualTo("terms_fixed");
    assertThat(code(room.send(room.staff().setPutSale(terms().setCurrency("EUR")))))
        .isEqualTo("terms_fixed");
  }

  @Test
  void anEndMovesLaterButNeverEarlier() {
    put(lot("1"));
    assertThat(code(put(lot("1").setEndsAt(at("19:30:00"))))).isEqualTo("lot_conflict");
    accepted(put(lot("1").setEndsAt(at("20:30:00"))));

    assertThat(room.view("1").getVersion()).isEqualTo(2);
    room.runUntil(at("20:29:59"));
    assertThat(room.machine.openLots()).isOne();
  }

  @Test
  void aLateCopyOfAnEditDoesNotUndoANewerOne() {
    var first = room.staff().setPutLot(lot("1"));
    Result created = room.send(first);
    put(lot("1").setTitle("Corrected"));

    assertThat(room.send(first)).isEqualTo(created);
    assertThat(room.view("1").getTitle()).isEqualTo("Corrected");
    assertThat(code(room.send(first.setPutLot(lot("2"))))).isEqualTo("key_reused");
  }

  private Result put(LotSpec.Builder... lots) {
    return room.send(room.staff().setPutLots(list(lots)));
  }
}
