package gavel.auction.state;

import static gavel.auction.Saleroom.MINUTE;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.ClientBid;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Event;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.PutLots;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Withdraw;
import gavel.protocol.disk.Batch;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClosingGroupsTest {
  private static final long END = at("20:00:00");

  private final Saleroom room = Saleroom.of(terms(), linked("1"), linked("2"), lot("3"));

  private static LotSpec.Builder linked(String id) {
    return lot(id).setClosingGroup("set");
  }

  @Test
  void aBidThatExtendsNothingMovesNoOtherLot() {
    accepted(put(linked("late").setEndsAt(END + 10 * MINUTE)));
    room.runUntil(END - 1000);
    accepted(room.exact("ann", "late", 100));
    assertThat(room.end("1")).isEqualTo(END);
    accepted(room.exact("ann", "1", 100));
    assertThat(List.of(room.end("2"), room.end("3"), room.end("late")))
        .containsExactly(room.now + 2 * MINUTE, END, END + 10 * MINUTE);
  }

  @Test
  void aDelayedBidExtendsTheLotsThatWereOpenWhenItWasRead() {
    accepted(put(linked("before").setEndsAt(END - 300)));
    accepted(put(linked("between").setEndsAt(END - 100)));
    accepted(put(linked("after").setEndsAt(END + 100)));
    room.tickUntil(END - 500);
    room.now = END + 50;
    assertThat(code(bidWhileEndsAreOpen("after", 1, END + 50))).isEqualTo("too_low");
    room.now = END + 200;
    accepted(bidAt("1", 100, END - 200, END - 300));

    assertThat(List.of("1", "2", "between", "after"))
        .allMatch(lot -> room.end(lot) == END - 1 + 2 * MINUTE);
    assertThat(room.end("before")).isEqualTo(END - 300);
    assertThat(room.history("after").stream().map(Event::getAt)).isSorted();
  }

  @Test
  void anExtensionWaitsForAnEndThatADelayedBidThenMoves() {
    accepted(put(linked("later").setEndsAt(END + 20_000)));
    room.tickUntil(END - 500);
    room.now = END + 400;
    assertThat(code(bidWhileEndsAreOpen("later", 100, END + 400))).isEqualTo("outcome_unknown");
    room.now = END + 700;
    accepted(bidWhileEndsAreOpen("1", 100, END - 300));
    accepted(bidWhileEndsAreOpen("later", 100, END + 400));

    assertThat(List.of("1", "2", "later")).allMatch(lot -> room.end(lot) == room.now + 2 * MINUTE);
  }

  @Test
  void aClerksDelayedBidExtendsTheLotsThatWereOpenWhenItWasRead() {
    accepted(put(linked("later").setEndsAt(END + 20_000)));
    accepted(room.send(room.staff().setPutBidder(BidderSpec.newBuilder().setBidder("ann"))));
    room.tickUntil(END - 500);
    room.now = END + 400;
    var bid = ClientBid.newBuilder().setLot("later").setBidder("ann").setAmount(pounds(100));
    accepted(apply(room.staff().setClientBid(bid), END - 400, END - 500));

    assertThat(List.of("1", "2", "later")).allMatch(lot -> room.end(lot) == room.now + 2 * MINUTE);
  }

  @Test
  void anEndThatIsFinalStays() {
    accepted(put(linked("later").setEndsAt(END + 1000)));
    room.tickUntil(END + 500);
    accepted(room.sendReadAt(END - 1, room.bid("ann", "later", pounds(100), BidKind.EXACT)));
    assertThat(room.end("1")).isEqualTo(END);
  }

  @Test
  void aCorrectionInAPauseKeepsTheGroupTogether() {
    room.runUntil(END - 5000);
    accepted(room.pause());
    room.runUntil(END + MINUTE);
    accepted(reoffer(Reoffer.newBuilder().setLot("1").setCarryBids(true)));
    accepted(room.resume());
    assertThat(room.end("2")).isEqualTo(room.end("1-R")).isGreaterThan(room.end("3"));

    long end = room.end("2");
    accepted(reoffer(Reoffer.newBuilder().setLot("1-R").setEndsAt(end + 60 * MINUTE)));
    assertThat(room.end("2")).isEqualTo(end);
  }

  @Test
  void aBidExtendsLotsThatAnImportHasLinkedButNotYetMoved() {
    accepted(importing(list(linked("3"), linked("4"), lot("2")), END - 1000));
    accepted(room.exact("ann", "1", 100));
    long extended = room.now + 2 * MINUTE;
    room.closeDue();
    assertThat(List.of(room.end("2"), room.end("3"), room.end("4")))
        .containsExactly(END, extended, extended);
  }

  @Test
  void aGroupIsBoundedHoweverItIsFilled() {
    String full = "closing_group may have 100 open lots";
    int free = SizeLimits.MAX_GROUP - 2;
    assertThat(room.send(room.staff().setPutLots(more(free + 1))).toString()).contains(full);
    assertThat(importing(more(free + 1), room.now).toString()).contains(full);
    room.closeDue();
    accepted(importing(more(free).setDryRun(true), room.now));
    room.closeDue();
    accepted(put(linked("3")));
    accepted(importing(more(free - 1), room.now));
    room.closeDue();
    assertThat(put(linked("4")).toString()).contains(full);

    accepted(reoffer(Reoffer.newBuilder().setLot("1")));
    accepted(room.send(room.staff().setWithdraw(Withdraw.newBuilder().setLot("2"))));
    accepted(put(linked("4")));
    var second = Reoffer.newBuilder().setLot("2").setCarryBids(true);
    assertThat(reoffer(second).toString()).contains(full);
    accepted(put(lot("3")));
    accepted(reoffer(second));
  }

  private static PutLots.Builder more(int lots) {
    return list(
        IntStream.range(0, lots).mapToObj(n -> linked("m" + n)).toArray(LotSpec.Builder[]::new));
  }

  private Result put(LotSpec.Builder lot) {
    return room.send(room.staff().setPutLot(lot));
  }

  private Result reoffer(Reoffer.Builder reoffer) {
    return room.send(room.staff().setReoffer(reoffer));
  }

  /** Leaves the rows where they were set aside. */
  private Result importing(PutLots.Builder lots, long time) {
    room.runUntil(time);
    List<ByteString> steps = ImportSteps.of(room.staff().setPutLots(lots).build(), 2);
    return steps.stream().map(step -> parse(room.entry(step).getFirst())).toList().getLast();
  }

  /** No gateway has been heard since half a second before the end. */
  private Result bidWhileEndsAreOpen(String lot, long amount, long readAt) {
    return bidAt(lot, amount, readAt, END - 500);
  }

  private Result bidAt(String lot, long amount, long readAt, long heard) {
    return apply(room.bid("ann", lot, pounds(amount), BidKind.EXACT), readAt, heard);
  }

  private Result apply(Command.Builder command, long readAt, long heard) {
    var entry =
        Batch.newBuilder()
            .setStamp(room.now)
            .setWatermarkLagMs(room.now - heard)
            .addWaitedMs((int) (room.now - readAt))
            .addCommands(command.build().toByteString());
    return parse(room.machine.apply(1, entry.build()).getFirst());
  }
}
