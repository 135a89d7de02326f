package gavel.auction.query;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Withdraw;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilterTest {
  private final Saleroom room = Saleroom.of(terms(), lot("1"));

  @Test
  void openAndClosedLotsAreListedExactlyAsLotsComeAndGo() {
    var random = new Random(1);
    var closed = new TreeMap<Integer, Boolean>();
    closed.put(1, false);
    for (int step = 0; step < 600; step++) {
      int number = random.nextInt(1, 300);
      if (closed.putIfAbsent(number, false) == null) {
        accepted(room.send(room.staff().setPutLot(lot("" + number))));
      }
      // Mostly the first open lots close, so new ones often come before those.
      closed.keySet().stream()
          .filter(lot -> !closed.getOrDefault(lot, false))
          .skip(random.nextInt(2))
          .limit(random.nextInt(3) / 2)
          .toList()
          .forEach(lot -> closed.put(withdraw(lot), true));
      boolean wanted = random.nextInt(4) == 0;
      int after = random.nextBoolean() ? 0 : random.nextInt(300);
      var query = query(Query.Kind.LOTS).setClosed(wanted).setLimit(random.nextInt(1, 9));
      assertThat(ids(pages(query.setAfter(after == 0 ? "" : "" + after))))
          .isEqualTo(
              closed.tailMap(after, false).keySet().stream()
                  .filter(lot -> closed.getOrDefault(lot, false) == wanted)
                  .map(String::valueOf)
                  .toList());
    }
  }

  @Test
  void letterCaseMattersInNoScript() {
    var titles = list(lot("2").setTitle("ΧΡΥΣΟ Κωνσταντίνος"), lot("3").setTitle("İznik Yılmaz"));
    accepted(room.send(room.staff().setPutLots(titles)));
    assertThat(List.of("ΧΡΥΣ", "ΚΩΝΣ", "iznik", "YILMAZ"))
        .map(words -> ids(pages(query(Query.Kind.LOTS).setSearch(words))))
        .containsExactly(List.of("2"), List.of("2"), List.of("3"), List.of("3"));
  }

  @Test
  void aSearchThroughLongTitlesEndsItsPagesEarlyAndMissesNothing() {
    var lots = IntStream.range(2, 1000).mapToObj(n -> lot("" + n).setTitle("Σ".repeat(990) + n));
    accepted(room.send(room.staff().setPutLots(list(lots.toArray(LotSpec.Builder[]::new)))));
    List<LotPage> found = pages(query(Query.Kind.LOTS).setSearch("σ999"));
    assertThat(found).hasSize(5);
    assertThat(ids(found)).containsExactly("999");
  }

  @Test
  void oneQueryPassesOverALimitedNumberOfLotsAndRemembersTheClosedOnes() {
    int last = 2 * Page.MAX_SKIPPED + 10;
    var lots = IntStream.rangeClosed(2, last).mapToObj(n -> lot("" + n));
    accepted(room.send(room.staff().setPutLots(list(lots.toArray(LotSpec.Builder[]::new)))));
    IntStream.range(1, last).forEach(this::withdraw);

    List<LotPage> found = pages(query(Query.Kind.LOTS).setSearch("LOT " + last));
    assertThat(found).map(LotPage::getLotsCount).containsExactly(0, 0, 1);
    assertThat(ids(found)).containsExactly("" + last);
    assertThat(ids(pages(query(Query.Kind.LOTS).setClosed(false)))).containsExactly("" + last);
    assertThat(pages(query(Query.Kind.LOTS).setClosed(false)))
        .map(LotPage::getLotsCount)
        .containsExactly(1);
  }

  @Test
  void aLotIsFoundByItsWholeIdOrPartOfItsTitle() {
    var lots = list(lot("27A").setTitle("Sèvres vase"), lot("127A").setTitle("Rug"));
    accepted(room.send(room.staff().setPutLots(lots)));
    assertThat(ids(pages(query(Query.Kind.LOTS).setSearch("27a")))).containsExactly("27A");
    assertThat(ids(pages(query(Query.Kind.RESULTS).setSearch("SÈV")))).containsExactly("27A");
  }

  @Test
  void aBidderIsFoundByPaddleIdNameEmailOrStatus() {
    accepted(room.put(BidderSpec.newBuilder().setBidder("ann").setName("A. Birch").setPaddle(7)));
    var bob = BidderSpec.newBuilder().setBidder("bob").setEmail("b@birch.example").setPaddle(77);
    accepted(room.put(bob.setStatus(RegistrationStatus.PENDING)));
    assertThat(bidders(search("7"))).containsExactly("ann");
    assertThat(bidders(search("OB"))).containsExactly("bob");
    assertThat(bidders(search("birch"))).containsExactly("ann", "bob");
    assertThat(bidders(search("birch").setStatus(RegistrationStatus.PENDING)))
        .containsExactly("bob");
  }

  private int withdraw(int lot) {
    accepted(room.send(room.staff().setWithdraw(Withdraw.newBuilder().setLot("" + lot))));
    return lot;
  }

  private List<LotPage> pages(Query.Builder query) {
    List<LotPage> pages = new ArrayList<>();
    do {
      pages.add(accepted(room.ask(query)).getLots());
    } while (!query.setAfter(pages.getLast().getNext()).getAfter().isEmpty());
    return pages;
  }

  private static List<String> ids(List<LotPage> pages) {
    return pages.stream()
        .flatMap(page -> page.getLotsList().stream())
        .map(lot -> lot.getView().getLot())
        .toList();
  }

  private static Query.Builder search(String words) {
    return query(Query.Kind.REGISTRATIONS).setSearch(words);
  }

  private List<String> bidders(Query.Builder query) {
    return room.ask(query).getRegistrations().getRegistrationsList().stream()
        .map(Registration::getBidder)
        .toList();
  }
}
