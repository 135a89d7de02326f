package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.api.CallMemory.Account;
import gavel.gateway.api.CallMemory.Reservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallMemoryTest extends ApiFixture {
  private static final byte[] LARGE = new byte[8 << 20];
  private static final String FILE = "Lot,Title,Opening\n1,Vase,100\n";
  private static final Route IMPORT = Routes.CLIENT_BID.withLargeBody();

  private final List<String> started = new ArrayList<>();
  private final Map<String, Reservation> calls = new HashMap<>();

  private boolean enter(String name, byte[] body) {
    return enter("h", name, body);
  }

  private boolean enter(String house, String name, byte[] body) {
    var call = memory.new Reservation(new Account(house, false));
    calls.put(name, call);
    return call.await(IMPORT.heapFor(body), body.length, () -> started.add(name));
  }

  private Reservation call(String name) {
    return calls.computeIfAbsent(name, _ -> memory.new Reservation(new Account(name, true)));
  }

  @Test
  void largeFilesGoTwoAtATimeAndOnlySmallOnesOvertake() {
    List.of("a", "b", "c").forEach(name -> enter(name, LARGE));
    enter("middling", new byte[1 << 20]);
    enter("small", new byte[100_000]);
    assertThat(started).containsExactly("a", "b", "small");

    call("a").release();
    assertThat(started).containsExactly("a", "b", "small", "c", "middling");
  }

  @Test
  void theHouseThatHoldsLeastGoesNextAndNoneCanKeepAnothersSmallFilesWaiting() {
    List.of("a", "b", "c").forEach(name -> enter(name, LARGE));
    while (enter("flood", new byte[100_000])) {
      // Until even its queue is full.
    }
    started.clear();
    assertThat(enter("other", "small", new byte[200_000])).isTrue();
    assertThat(enter("other", "large", new byte[32 << 20])).isTrue();
    assertThat(started).containsExactly("small");
    call("a").release();
    assertThat(started).startsWith("small", "large").doesNotContain("c");
  }

  @Test
  void duringAFloodLargeFilesGoOneAtATimeAndSmallOnesStillGo() {
    clientMemory.charge(CLIENT_BYTES);
    List.of("a", "b").forEach(name -> enter(name, LARGE));
    enter("small", new byte[100_000]);
    assertThat(started).containsExactly("a", "small");
    call("a").release();
    assertThat(started).contains("b");
  }

  @Test
  void aFloodCannotHaveWhatASecondLargeFileHolds() {
    List.of("a", "b").forEach(name -> enter(name, LARGE));
    assertThat(clientMemory.hasRoom(null, null, false)).isTrue();
    clientMemory.charge(CLIENT_BYTES / 2);
    assertThat(clientMemory.hasRoom(null, null, true)).isFalse();
    call("a").release();
    assertThat(clientMemory.hasRoom(null, null, false)).isTrue();
  }

  @Test
  void aWorkbookCountsAsUnpacked() {
    byte[] workbook = new byte[300_000];
    workbook[0] = 'P';
    workbook[1] = 'K';
    List.of("a", "b", "c").forEach(name -> enter(name, workbook));
    assertThat(started).containsExactly("a", "b");
  }

  @Test
  void aSmallFileThatComesToMuchTakesRoomForIt() {
    List<String> files = List.of("a", "b", "c");
    files.forEach(file -> enter(file, new byte[9]));
    assertThat(files).map(file -> call(file).growTo(500L << 20)).containsExactly(true, true, false);
    enter("large", LARGE);
    assertThat(started).doesNotContain("large");
    call("a").release();
    assertThat(started).contains("large");
  }

  @Test
  void neitherStaffNorStrangersUseUpTheBiddersRoomAndThePublicTakesNoneOfStaffs() {
    assertThat(call("").take(64 << 20)).isTrue();
    assertThat(call("").take(1)).isFalse();
    List.of("a", "b").forEach(name -> enter(name, LARGE));
    assertThat(started).containsExactly("a", "b");
    reserveAll("h");
    assertThat(call("h").take(16 << 20)).isTrue();
  }

  @Test
  void aReservationLastsUntilItsLastJobHasEnded() {
    enter("a", LARGE);
    call("a").retain();
    call("a").release();
    assertThat(memory.reserved()).isPositive();
    call("a").release();
    assertThat(call("a").take(1)).isFalse();
    assertThat(memory.reserved()).isZero();
  }

  @Test
  void aFileIsNotReadByTheWorkersThatOthersNeed() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    fileReaders =
        job -> {
          started.add("read");
          ledger.execute(job);
        };
    post(SALE + "/catalogue", admin, FILE).is(200, "created=1");
    assertThat(started).containsExactly("read");
  }

  @Test
  void onlySoMuchMayWait() {
    for (int n = 0; n < 2 + 25; n++) {
      assertThat(enter("" + n, LARGE)).isTrue();
    }
    assertThat(enter("refused", LARGE)).isFalse();
    call("0").release();
    assertThat(enter("waits", LARGE)).isTrue();
  }

  @Test
  void allHousesTogetherMayHaveLittleMoreWaiting() {
    List.of("a", "b").forEach(name -> enter(name, LARGE));
    long waiting = IntStream.range(0, 100).filter(n -> enter("h" + n, "" + n, LARGE)).count();
    assertThat(waiting).isEqualTo(31);
    call("a").release();
    assertThat(enter("another", "waits", LARGE)).isTrue();
  }

  @Test
  void anImportWaitsForRoomAndGivesItBackHoweverItEnds() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    Reservation others = reserveAll("h");
    ledger.schedule(
        5_000_000_000L,
        () -> {
          started.add("room");
          others.release();
        });

    post(SALE + "/catalogue", admin, FILE).is(200, "created=1");
    assertThat(started).containsExactly("room");

    post(SALE + "/catalogue?gap=soon", admin, FILE).is(400);
    post(SALE + "/catalogue", admin, "Lot\n1\n").is(422);
    ledger.pass(1);
    assertThat(memory.reserved()).isZero();
  }

  @Test
  void aFileOfBiddersWhoseSenderHasGoneIsSkippedButAFileOfBidsIsNot() {
    timedSale("");
    put(SALE + "/bidders/ada", admin, "{'name':'Ada','status':'approved'}").is(201);
    awaited = false;
    post(SALE + "/bidders/import", admin, "Bidder,Name\nben,Ben\n").is(503);
    post(SALE + "/bids/import", admin, "Lot,Bidder,Amount\n1,ada,500\n").is(200, "accepted=1");
    get(SALE + "/bidders/ben", admin).is(404);
  }

  @Test
  void aListOfMillionsOfEmptyObjectsIsRefusedBeforeItOutgrowsItsReservation() {
    timedSale("");
    post(SALE + "/lots", admin, "[" + "{},".repeat(2_000_000) + "{}]")
        .refuses(400, "invalid", "Token count");
  }
}
