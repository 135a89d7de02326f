package gavel.auction.bidding;

import static gavel.auction.Saleroom.ADMIN;
import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.actor;
import static gavel.auction.Saleroom.at;
import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.parse;
import static gavel.auction.Saleroom.pounds;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.MyBid;
import gavel.protocol.auction.MyBidPage;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Register;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BiddersTest {
  private final Saleroom room =
      Saleroom.of(
          terms().setRegistration(SaleTerms.Admission.APPROVAL),
          lot("1").setReserve(pounds(77)).setConsignor("Lord Secret"),
          lot("2").setEndsAt(at("21:00:00")));

  @Test
  void spacesAroundARegisteredIdMakeNoSecondBidder() {
    room.put(bidder("alice"));
    for (String twin : List.of("alice ", " alice", "alice\u00A0")) {
      assertThat(code(room.put(bidder(twin)))).isEqualTo("bidder_exists");
    }
  }

  @Test
  void aTwinFromAnOlderFormatCanStillBeDeclined() {
    var old = Saleroom.inFormat(3);
    old.open(terms());
    old.put(bidder("alice"));
    assertThat(old.put(bidder("alice ")).getCreated()).isTrue();
    old.upgrade();
    Result declined = old.put(bidder("alice ").setStatus(RegistrationStatus.DECLINED));
    assertThat(declined.getRegistration().getStatus()).isEqualTo(RegistrationStatus.DECLINED);
  }

  @Test
  void onlyApprovedBiddersMayBid() {
    assertThat(code(room.max("A", "1", 200))).isEqualTo("not_approved");
    var register = Register.newBuilder().setName("Ann");
    assertThat(room.send(room.bidder("A").setRegister(register)).getRegistration())
        .extracting(Registration::getStatus, Registration::getPaddle)
        .containsExactly(RegistrationStatus.PENDING, 1);
    assertThat(code(room.max("A", "1", 200))).isEqualTo("not_approved");

    room.put(bidder("A").setStatus(RegistrationStatus.APPROVED));
    accepted(room.max("A", "1", 200));

    room.put(bidder("A").setStatus(RegistrationStatus.DECLINED));
    room.send(room.bidder("A").setRegister(register));
    assertThat(code(room.max("A", "2", 200))).isEqualTo("not_approved");
  }

  @Test
  void exactlyOneOfTwoSimultaneousBidsFitsTheLimit() {
    room.put(bidder("A").setLimit(pounds(1000)));
    List<ByteString> results =
        room.entry(
            room.bid("A", "1", pounds(600), BidKind.MAX).build().toByteString(),
            room.bid("A", "2", pounds(600), BidKind.MAX).build().toByteString());
    assertThat(results).map(result -> code(parse(result))).containsExactly("", "over_limit");
  }

  @Test
  void aLimitCoversLotsWonAndTheMaximumsOnLotsLed() {
    room.put(bidder("A").setLimit(pounds(1000)));
    room.put(bidder("B"));
    room.max("A", "1", 600);
    accepted(room.max("A", "1", 1000));
    room.max("B", "1", 280);
    room.runUntil(at("20:00:00"));

    assertThat(code(room.max("A", "2", 750))).isEqualTo("over_limit");
    accepted(room.max("A", "2", 700));
    room.max("B", "2", 800);
    Result registration = room.ask(query(Query.Kind.REGISTRATION).setBidder("A"));
    assertThat(registration.getRegistration().getCommitted()).isEqualTo(pounds(300));
  }

  @Test
  void aListWithOnlyIdsCanBidAndTheAnswerSaysHowMany() {
    var list = PutBidders.newBuilder().addBidders(bidder("A")).addBidders(bidder("B").setPaddle(1));
    assertThat(room.send(room.staff().setPutBidders(list)).getImported())
        .extracting(Imported::getCreated, Imported::getApproved)
        .containsExactly(2, 2);

    accepted(room.max("A", "1", 200));
    assertThat(room.send(room.staff().setPutBidders(list)).getImported().getUnchanged())
        .isEqualTo(2);
    assertThat(room.ask(query(Query.Kind.REGISTRATIONS)).getRegistrations().getRegistrationsList())
        .extracting(Registration::getBidder, Registration::getPaddle)
        .containsExactly(tuple("B", 1), tuple("A", 2));
    assertThat(room.ask(query(Query.Kind.SUMMARY)).getSummary().getApprovedBidders()).isEqualTo(2);
  }

  @Test
  void aListWithATakenPaddleRegistersNobody() {
    room.put(bidder("A").setPaddle(7));
    var list = PutBidders.newBuilder().addBidders(bidder("B")).addBidders(bidder("C").setPaddle(7));

    assertThat(code(room.send(room.staff().setPutBidders(list)))).isEqualTo("paddle_taken");
    assertThat(code(room.max("B", "1", 200))).isEqualTo("not_approved");
  }

  @Test
  void myBidsListsEachLotOnceWithTheLatestBid() {
    room.put(bidder("A"));
    room.put(bidder("B"));
    room.max("A", "2", 200);
    room.max("A", "1", 200);
    room.max("B", "2", 500);
    room.max("A", "2", 300);
    var mine = query(Query.Kind.MY_BIDS).setActor(actor("A", Actor.Role.BIDDER)).setLimit(1);

    MyBidPage first = room.ask(mine).getMyBids();
    MyBidPage second = room.ask(mine.setAfter(first.getNext())).getMyBids();

    assertThat(List.of(first.getBids(0), second.getBids(0)))
        .extracting(MyBid::getStanding, MyBid::getAmount)
        .containsExactly(
            tuple(MyBid.Standing.LEADING, pounds(200)), tuple(MyBid.Standing.OUTBID, pounds(300)));
    assertThat(second.getNext()).isEmpty();
  }

  @Test
  void noBidderLearnsAnothersNameOrMaximumOrTheReserve() {
    room.put(bidder("rival").setName("Rita"));
    room.put(bidder("B").setLimit(pounds(500)));
    room.max("rival", "1", 9500);
    List<Result> seen = new ArrayList<>();
    LongStream.of(100, 115, 200, 600).forEach(amount -> seen.add(room.max("B", "1", amount)));
    for (String time : List.of("19:30:00", "20:00:00")) {
      room.runUntil(at(time));
      for (Query.Kind kind : Query.Kind.values()) {
        if (kind != Query.Kind.UNRECOGNIZED) {
          var query = query(kind).setActor(actor("B", Actor.Role.BIDDER)).setLot("1");
          seen.add(room.ask(query));
          seen.add(room.ask(query.setBidder("rival")));
        }
      }
    }

    assertThat(seen.toString())
        .contains("price: 22000")
        .doesNotContain("rival", "Rita", "9500", "7700", "Secret");
  }

  @Test
  void staffOfAnotherHouseCanNeitherSeeNorChangeTheSale() {
    Actor outsider = ADMIN.toBuilder().setHouse("south").build();
    var pause = room.staff().setPause(Pause.getDefaultInstance());

    assertThat(code(room.send(pause.setActor(outsider)))).isEqualTo("no_such_sale");
    assertThat(code(room.send(room.staff().setActor(outsider).setPutSale(terms()))))
        .isEqualTo("sale_id_taken");
    assertThat(code(room.ask(query(Query.Kind.RESULTS).setActor(outsider))))
        .isEqualTo("no_such_sale");
    assertThat(room.ask(query(Query.Kind.LOT).setLot("1").setActor(outsider)))
        .isEqualTo(room.ask(query(Query.Kind.LOT).setLot("1").clearActor()));

    room.put(bidder("A"));
    var namesake = room.bid("A", "1", pounds(200), BidKind.MAX);
    namesake.getActorBuilder().setHouse("south");
    assertThat(code(room.send(namesake))).isEqualTo("forbidden");
  }

  @ParameterizedTest
  @CsvSource({
    "ANONYMOUS, forbidden, forbidden, forbidden, forbidden",
    "BIDDER,    not_approved, forbidden, forbidden, forbidden",
    "VIEWER,    forbidden, '', forbidden, forbidden",
    "CLERK,     forbidden, '', '', forbidden",
    "ADMIN,     forbidden, '', '', ''",
  })
  void eachRoleDoesOnlyItsOwnWork(
      Actor.Role role, String bid, String read, String pause, String catalogue) {
    Actor actor = actor("someone", role);
    assertThat(
            Stream.of(
                    room.send(room.bid("", "1", pounds(200), BidKind.MAX).setActor(actor)),
                    room.ask(query(Query.Kind.HISTORY).setActor(actor)),
                    room.send(room.staff().setActor(actor).setPause(Pause.getDefaultInstance())),
                    room.send(room.staff().setActor(actor).setPutLot(lot("3"))))
                .map(Saleroom::code))
        .containsExactly(bid, read, pause, catalogue);
  }

  private static BidderSpec.Builder bidder(String id) {
    return BidderSpec.newBuilder().setBidder(id);
  }
}
