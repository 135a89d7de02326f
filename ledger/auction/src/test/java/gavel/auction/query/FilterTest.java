package gavel.auction.query;

import static gavel.auction.Saleroom.accepted;
import static gavel.auction.Saleroom.list;
import static gavel.auction.Saleroom.lot;
import static gavel.auction.Saleroom.query;
import static gavel.auction.Saleroom.terms;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.Saleroom;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.DeleteLot;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Registration;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Withdraw;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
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
  void oneQueryPassesOverALimitedNumberOfLotsAndRemembersThem() {
    int last = 2 * Page.MAX_SKIPPED + 10;
    var lots = IntStream.rangeClosed(2, last).mapToObj(n -> lot("" + n));
    accepted(room.send(room.staff().setPutLots(list(lots.toArray(LotSpec.Builder[]::new)))));
    IntStream.range(1, last).forEach(this::withdraw);

    Supplier<Query.Builder> search = () -> query(Query.Kind.LOTS).setSearch(last + " LOT");
    List<LotPage> found = pages(search.get());
    assertThat(found).map(LotPage::getLotsCount).containsExactly(0, 0, 1);
    assertThat(ids(found)).containsExactly("" + last);
    for (var again : List.of(search.get(), query(Query.Kind.LOTS).setClosed(false))) {
      assertThat(pages(again)).containsExactly(found.getLast());
    }
  }

  @Test
  void wordsAreFoundInAnyOrderWithoutAccentsOrApostrophes() {
    var lots =
        list(
            lot("2").setTitle("A mahogany longcase clock"),
            lot("3").setTitle("A child’s Sèvres cup, Meißen style"),
            lot("4").setTitle("A mahogany child's chair"));
    accepted(room.send(room.staff().setPutLots(lots)));
    assertThat(found("clock, Mahogany")).containsExactly("2");
    assertThat(found("sevres meissen")).containsExactly("3");
    assertThat(List.of("child's", "child’s", "childs"))
        .allSatisfy(words -> assertThat(found(words)).containsExactly("3", "4"));
    assertThat(found("mahogany cup")).isEmpty();
  }

  @Test
  void theLotThatANumberNamesComesFirstAndOnce() {
    var lots =
        list(lot("2").setTitle("Jug, circa 1790"), lot("790"), lot("800").setTitle("Comic #790"));
    accepted(room.send(room.staff().setPutLots(lots)));
    assertThat(found("790")).containsExactly("790", "2", "800");
    assertThat(found("#790")).containsExactly("790", "800");
    assertThat(List.of("lot 2", "Lot2", "LOT #2", "lot no. 2", "no. 2", "No2", "№ 2", "002"))
        .allSatisfy(words -> assertThat(found(words)).containsExactly("2"));
  }

  @Test
  void aPluralFindsItsSingular() {
    var lots =
        list(
            lot("2").setTitle("A clockwork train"),
            lot("3").setTitle("Clockwork for a clock, and a watch"),
            lot("4").setTitle("Two clocks, and a tea caddy"));
    accepted(room.send(room.staff().setPutLots(lots)));
    assertThat(found("clocks")).containsExactly("3", "4");
    assertThat(found("watches clocks")).containsExactly("3");
    assertThat(found("caddies")).containsExactly("4");
  }

  @Test
  void aHyphenBetweenAFigureAndALetterNeedNotBeTyped() {
    var lots =
        list(lot("2").setTitle("1881-S dollar"), lot("3").setTitle("An SR–71 of 1881, 1920-1930"));
    accepted(room.send(room.staff().setPutLots(lots)));
    assertThat(found("1881S")).containsExactly("2");
    assertThat(found("1881-S")).contains("2");
    assertThat(found("sr71")).containsExactly("3");
    assertThat(found("2019")).isEmpty();
  }

  @Test
  void initialsAreFoundWithOrWithoutSpaces() {
    var lots = list(lot("2").setTitle("L. S. Lowry, Mill"), lot("3").setTitle("L.S. Lowry, 1.5 m"));
    accepted(room.send(room.staff().setPutLots(lots)));
    for (String typed : new String[] {"L.S. Lowry", "L. S. Lowry", "L.S.Lowry"}) {
      assertThat(found(typed)).containsExactly("2", "3");
    }
    assertThat(found("1.5")).containsExactly("3");
  }

  @Test
  void whatKeyboardsLackNeedNotBeTyped() {
    String title = "½ Maho\u00adgany Wedg\u200bwood Hawaiʻi Guðmundur Ħamrun שָׁלוֹם مُحَمَّد";
    accepted(room.send(room.staff().setPutLot(lot("2").setTitle(title))));
    assertThat("1/2 mahogany „wedgwood“ «hawaii» gudmundur hamrun שלום محمد".split(" ", -1))
        .allSatisfy(word -> assertThat(found(word)).as(word).containsExactly("2"));
  }

  @Test
  void aNumberLeadsToItsLotsReoffer() {
    accepted(room.send(room.staff().setPutLots(list(lot("2").setTitle("1790"), lot("790")))));
    var reoffer = Reoffer.newBuilder().setLot("790").setCarryBids(true);
    accepted(room.send(room.staff().setReoffer(reoffer)));
    assertThat(found("790")).containsExactly("790-R", "2", "790");
    assertThat(found("790", true)).containsExactly("790");
    assertThat(found("lot 0790", false)).containsExactly("790-R");

    reoffer = Reoffer.newBuilder().setLot("790-R").setNewLot("900");
    accepted(room.send(room.staff().setReoffer(reoffer)));
    assertThat(found("#790")).containsExactly("790-R", "790");
    assertThat(found("#790", true)).containsExactly("790-R", "790");
    assertThat(found("#790", false)).containsExactly("900");
  }

  @Test
  void searchesAreExactAsLotsAreAddedRetitledAndClosed() {
    var random = new Random(2);
    var words = List.of("oak", "elm", "ash", "jug", "urn", "box", "fan");
    Supplier<String> word = () -> words.get(random.nextInt(words.size()));
    var titles = new TreeMap<Integer, String>(Map.of(1, "Lot 1"));
    Set<Integer> closed = new HashSet<>();
    for (int step = 0; step < 3000; step++) {
      int number = random.nextInt(1, 1200);
      if (titles.containsKey(number) && random.nextInt(4) == 0 && closed.add(number)) {
        withdraw(number);
      } else if (!closed.contains(number)) {
        String title = word.get() + " " + word.get();
        accepted(room.send(room.staff().setPutLot(lot("" + number).setTitle(title))));
        titles.put(number, title);
      }
      if (step % 10 == 0) {
        var sought = List.of(word.get(), word.get());
        boolean wanted = random.nextBoolean();
        int after = random.nextBoolean() ? 0 : random.nextInt(1200);
        var query = query(Query.Kind.LOTS).setClosed(wanted).setSearch(String.join(" ", sought));
        assertThat(ids(pages(query.setLimit(30).setAfter(after == 0 ? "" : "" + after))))
            .isEqualTo(
                titles.tailMap(after, false).entrySet().stream()
                    .filter(lot -> closed.contains(lot.getKey()) == wanted)
                    .filter(lot -> sought.stream().allMatch(lot.getValue()::contains))
                    .map(lot -> "" + lot.getKey())
                    .toList());
      }
    }
  }

  @Test
  void aLotThatIsDeletedFromADraftIsFoundNoMore() {
    var draft = Saleroom.of(terms().setVisibility(SaleTerms.Visibility.DRAFT), lot("1"), lot("2"));
    var search = query(Query.Kind.LOTS).setSearch("ot");
    assertThat(draft.ask(search).getLots().getLotsCount()).isEqualTo(2);
    accepted(draft.send(draft.staff().setDeleteLot(DeleteLot.newBuilder().setLot("1"))));
    assertThat(ids(List.of(draft.ask(search).getLots()))).containsExactly("2");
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

  private List<String> found(String words) {
    return ids(pages(query(Query.Kind.LOTS).setSearch(words).setLimit(1)));
  }

  private List<String> found(String words, boolean closed) {
    return ids(pages(query(Query.Kind.LOTS).setSearch(words).setClosed(closed).setLimit(1)));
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
