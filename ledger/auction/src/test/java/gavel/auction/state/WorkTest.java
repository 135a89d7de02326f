package gavel.auction.state;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.SALE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.OwnerCommands;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.ports.Packs;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.CatalogueFile;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.ClientBids;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.ImportRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class WorkTest {
  private static final String WIDE = "😀";
  private static final int LONG_LOTS = 100;

  private Saleroom room = Saleroom.of(terms());

  @Test
  void aShortFileOverLongLotsIsCheckedAndSavedALittleAtATime() {
    List<ByteString> steps = estimatesOfLongLots();
    room.entry(steps.getFirst());
    List<Integer> checked = new ArrayList<>();
    Result result;
    do {
      result = parse(room.entry(steps.get(1)).getFirst());
      checked.add(result.getProgress().getChecked());
    } while (result.getProgress().getNext() == 1);
    assertThat(checked).hasSizeGreaterThan(2).endsWith(LONG_LOTS).doesNotHaveDuplicates();
    assertThat(parse(room.entry(steps.get(2)).getFirst()).getImported().getUpdated())
        .isEqualTo(LONG_LOTS);

    int entries = 0;
    while (code(room.ask(query(Query.Kind.LOTS))).equals("importing")) {
      room.now++;
      room.entry(OwnerCommands.closeDue(200));
      entries++;
    }

    assertThat(entries).isGreaterThanOrEqualTo(checked.size());
    for (int lot = 1; lot <= LONG_LOTS; lot++) {
      LotSpec saved = spec(lot);
      assertThat(saved.getLowEstimate()).isEqualTo(pounds(7));
      assertThat(saved.getDescription()).startsWith(WIDE);
    }
  }

  /** An open bug: such an entry must give the results that it did, so it cannot be cut. */
  @Test
  @Tag("known-limit")
  void anEntryOfFormat4StillHoldsAllThoseLotsAtOnce() {
    room = Saleroom.inFormat(4).open(terms());
    List<ByteString> steps = estimatesOfLongLots();
    room.entry(steps.get(0), steps.get(1));
    assertThat(records().find(Keys.importRow(SALE, "" + LONG_LOTS), ImportRow.parser()))
        .isNotNull();
  }

  @Test
  void aFileThatIsGivenUpInMidStepLeavesNoRowBehind() {
    List<ByteString> steps = estimatesOfLongLots();
    room.entry(steps.get(0), steps.get(1));
    assertThat(records().find(Keys.importRow(SALE, "1"), ImportRow.parser())).isNotNull();

    room.runUntil(room.now + MINUTE);

    assertThat(records().find(Keys.importRow(SALE, "1"), ImportRow.parser())).isNull();
    assertThat(spec(1).getLowEstimate()).isZero();
  }

  @Test
  void aListOfBidsThatWouldExtendTooMuchIsRefusedWholeAndItsHalvesAreNot() {
    int groups = 30;
    stockGroups(groups);
    room.put(BidderSpec.newBuilder().setBidder("ada"));
    room.runUntil(room.end("1") - MINUTE);

    assertThat(code(bidOnGroups(0, groups))).isEqualTo("too_large");
    assertThat(room.view("1").getLeader()).isEmpty();
    assertThat(bidOnGroups(0, groups / 2).getPlaced().getAccepted()).isEqualTo(groups / 2);
    assertThat(bidOnGroups(groups / 2, groups).getPlaced().getAccepted()).isEqualTo(groups / 2);
  }

  @Test
  void bidsOnManyGroupsFillAnEntryAndBidsOnOneDoNot() {
    stockGroups(1);
    Work hot = new Work(new WorkingSet(records().store(), Packs.NONE, new Cache(0)));
    IntStream.range(0, 512).forEach(_ -> hot.addBid(SALE, "1"));
    Work spread = new Work(new WorkingSet(records().store(), Packs.NONE, new Cache(0)));
    IntStream.rangeClosed(1, 40).forEach(lot -> spread.addBid(SALE, "" + lot));

    assertThat(hot.isFull()).isFalse();
    assertThat(spread.isFull()).isTrue();
  }

  @Test
  void duringAnImportOfLongLotsAFewClerksCommandsFillAnEntry() {
    List<ByteString> steps = estimatesOfLongLots();
    ByteString clerks =
        room.staff().setClientBid(ClientBid.newBuilder().setLot("1")).build().toByteString();
    Work before = room.machine.newWork();
    IntStream.range(0, 5).forEach(_ -> room.machine.knownAnswer(clerks, before));
    room.entry(steps.get(0), steps.get(1));
    Work during = room.machine.newWork();
    IntStream.range(0, 5).forEach(_ -> room.machine.knownAnswer(clerks, during));

    assertThat(before.isFull()).isFalse();
    assertThat(during.isFull()).isTrue();
  }

  private Result bidOnGroups(int from, int to) {
    var bids = ClientBids.newBuilder();
    for (int group = from; group < to; group++) {
      var bid = bids.addBidsBuilder().setLot("" + (group * 100 + 1)).setBidder("ada");
      bid.setAmount(pounds(500)).setKind(BidKind.MAX);
    }
    return room.send(room.staff().setClientBids(bids));
  }

  private void stockGroups(int groups) {
    String text = WIDE.repeat(1000);
    stock(
        groups * 100,
        n -> lot("" + n).setTitle(text).setConsignor(text).setClosingGroup("g" + (n - 1) / 100));
  }

  private List<ByteString> estimatesOfLongLots() {
    String url = "https://example.com/" + "a".repeat(980);
    stock(
        LONG_LOTS,
        n ->
            lot("" + n)
                .setDescription(WIDE.repeat(10_000))
                .addAllImages(Collections.nCopies(30, url)));
    var file =
        CatalogueFile.newBuilder()
            .addAbsent(LotSpec.DESCRIPTION_FIELD_NUMBER)
            .addAbsent(LotSpec.IMAGES_FIELD_NUMBER);
    var rows = list().setFile(file);
    IntStream.rangeClosed(1, LONG_LOTS)
        .forEach(n -> rows.addLots(lot("" + n).setLowEstimate(pounds(7))));
    return ImportSteps.of(room.staff().setPutLots(rows).build());
  }

  private void stock(int lots, IntFunction<LotSpec.Builder> lot) {
    IntStream.rangeClosed(1, lots)
        .forEach(n -> accepted(room.send(room.staff().setPutLot(lot.apply(n)))));
  }

  private LotSpec spec(int lot) {
    return records().get(Keys.spec(SALE, "" + lot), LotSpec.parser());
  }

  private Records records() {
    return new Records(room.store);
  }
}
