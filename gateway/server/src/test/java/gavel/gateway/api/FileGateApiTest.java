package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for every kind of file. A route that takes one must be listed here. */
class FileGateApiTest extends PlatformSaleFixture {
  /** In each file, the first placeholder is a lot, and the second a person. */
  enum Kind {
    OF_LOTS(
        CATALOGUE,
        "Lot,Title,Opening,Artist\n%s,Clock,100,Gwen John\n",
        "2",
        it ->
            it.write("/lots/2/edit", "{'attributes':[{'name':'Artist','value':'After'}]}").is(200)),
    OF_BIDDERS(
        BIDDERS,
        "Bidder,Name\n%2$s,Ada Secret\n",
        "",
        it -> it.put(SALE + "/bidders/ada", it.admin, "{'name':'Ada King'}").is(200)),
    OF_BIDS(
        BIDS,
        "Lot,Bidder,Amount,Either/Or\n%s,%s,300,A\n3,%2$s,300,A\n",
        "2",
        it -> it.send("DELETE", SALE + "/bidders/ada/either-or/a", it.admin, "").is(200)),
    OF_CALLS(
        CALLS,
        "Lot,Bidder,Telephone,Caller\n%s,%s,020 Secret,Tom\n3,ben,,\n",
        "2",
        it -> {
          it.write("/lots/2/calls", "{'bidder':'ada','telephone':'07700','caller':'Kit'}").is(200);
          it.write("/lots/3/calls/cancel", "{'bidder':'ben'}").is(200);
        }),
    OF_ORDER(
        ORDER,
        "Lot\n3\n%s\n",
        "2",
        it -> it.put(SALE + "/running-order", it.admin, "{'lots':['1','3']}").is(200)),
    OF_RESULTS(
        RESULTS,
        "Lot,Hammer,Buyer,Name\n%s,200,%s,Ada Secret\n",
        "9",
        it -> it.write("/lots/9/adjustments", "{'paddle':5030}").is(200));

    private final String route;
    private final String file;
    private final String lot;

    @SuppressWarnings("ImmutableEnumChecker") // None has any state.
    private final Consumer<FileGateApiTest> editByHand;

    Kind(String route, String file, String lot, Consumer<FileGateApiTest> editByHand) {
      this.route = route;
      this.file = file;
      this.lot = lot;
      this.editByHand = editByHand;
    }
  }

  @BeforeEach
  void sellALot() {
    sellToPlatform("9", 5017);
  }

  private Reply send(Kind kind, String query) {
    return file(kind.route + query, kind.file.formatted(kind.lot, "ada"));
  }

  private List<String> sale() {
    return Stream.of("/lots", "/bidders", "/book", "/calls", "/running-order", "/results")
        .map(path -> read(path).text())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {BIDS, CALLS})
  void aRowDoesNotFollowItsPaddleToAnotherClient(String route) {
    String rows = route.equals(BIDS) ? "Lot,Amount,%s\n1,300,%s" : "Lot,%s\n1,%s";
    file(route, rows.formatted("Paddle", 1)).is(200);
    put(SALE + "/bidders/ada", admin, "{'paddle':9}").is(200);
    put(SALE + "/bidders/ben", admin, "{'paddle':1}").is(200);
    assertThat(file(route, rows.formatted("Paddle", 1)).is(422).text()).contains("another client");
    file(route, rows.formatted("Paddle", 9)).is(200);
    file(route, rows.formatted("Bidder", "ben")).is(200);
  }

  @Test
  void everyRouteThatTakesAFileIsListed() {
    assertThat(Routes.ALL)
        .filteredOn(route -> route.query().contains("encoding"))
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(Kind.values())
                .map(kind -> Target.parse(SALE + kind.route))
                .map(target -> Routes.find(HttpMethod.POST, target))
                .toList());
  }

  @ParameterizedTest
  @EnumSource
  void aDryRunChangesNothingAndNorDoesTheSameFileAgain(Kind kind) {
    List<String> before = sale();
    send(kind, "?dry_run=true").is(200);
    assertThat(sale()).isEqualTo(before);
    send(kind, "").is(200);
    List<String> once = sale();
    assertThat(once).isNotEqualTo(before);
    send(kind, "").is(200);
    assertThat(sale()).isEqualTo(once);
  }

  @ParameterizedTest
  @EnumSource
  void anOldFileUndoesNoEdit(Kind kind) {
    send(kind, "").is(200);
    List<String> imported = sale();
    kind.editByHand.accept(this);
    List<String> edited = sale();
    assertThat(edited).isNotEqualTo(imported);
    assertThat(send(kind, "").status()).isIn(200, 422);
    send(kind, "?edits=keep").is(200);
    assertThat(sale()).isEqualTo(edited);
  }

  /** A file of bids lowers none, and each of its rows is weighed whatever it is based on. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OF_BIDS")
  void aFileThatWasCheckedBeforeAnEditIsRefused(Kind kind) {
    send(kind, "").is(200);
    String basedOn = "?edits=replace&based_on=" + read("/summary").json().get("revision");
    send(kind, basedOn + "&dry_run=true").is(200);
    kind.editByHand.accept(this);
    List<String> edited = sale();
    send(kind, basedOn).is(409, "code=edited_meanwhile");
    assertThat(sale()).isEqualTo(edited);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OF_BIDDERS")
  void aLotThatMayBeRespeltReachesNoOther(Kind kind) {
    put(SALE + "/lots/4.1", admin, "{'title':'Bowl','opening':10000}").is(201);
    put(SALE + "/lots/4.10", admin, "{'title':'Clock','opening':10000}").is(201);
    if (kind == Kind.OF_RESULTS) {
      sellToPlatform("4.1", 5001);
    }
    List<String> before = sale();
    assertThat(file(kind.route, kind.file.formatted("4.1", "ada")).text()).contains("4.10");
    assertThat(sale()).isEqualTo(before);
  }

  @ParameterizedTest
  @EnumSource(names = {"OF_BIDS", "OF_CALLS"})
  void norDoesAClient(Kind kind) {
    for (String id : List.of("0042", "42")) {
      put(SALE + "/bidders/" + id, admin, "{}").is(201);
    }
    assertThat(file(kind.route, kind.file.formatted("2", "42")).is(422).text()).contains("0042");
    file(kind.route, kind.file.formatted("2", "'42")).is(200);
  }

  @ParameterizedTest
  @EnumSource(names = {"OF_BIDDERS", "OF_BIDS", "OF_CALLS", "OF_RESULTS"})
  void aPlaceholderIsNobody(Kind kind) {
    for (String nobody : List.of("N/A", "-", "?", "none", "TBC")) {
      file(kind.route, kind.file.formatted(kind.lot, nobody)).is(422, "errors/0/row=2");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OF_BIDDERS", "OF_CALLS", "OF_RESULTS"})
  void noFileBringsBackWhatWasErasedBeforeTheSaleKnewThePerson(Kind kind) {
    for (String id : List.of("cy", "platform:mart:buyer:cy")) {
      post("/v1/bidders/" + id + "/erase", admin, "").is(200);
    }
    put(SALE + "/bidders/cy", admin, "{}").is(201);
    file(kind.route, kind.file.formatted(kind.lot, "cy")).is(200);
    assertThat(ledger.stored()).doesNotContain("Secret");
  }
}
