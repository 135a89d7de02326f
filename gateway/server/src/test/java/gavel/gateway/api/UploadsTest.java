package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.ClientMemory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UploadsTest extends ApiFixture {
  private static final byte[] LARGE = new byte[8 << 20];
  private static final String FILE = "Lot,Title,Opening\n1,Vase,100\n";

  private final ClientMemory memory = new ClientMemory(CLIENT_BYTES);
  private final Uploads uploads = new Uploads(CLIENT_BYTES, memory);
  private final List<String> started = new ArrayList<>();

  private boolean enter(String name, byte[] body) {
    return uploads.enter(body, () -> started.add(name));
  }

  @Test
  void largeFilesGoTwoAtATimeAndOnlySmallOnesOvertake() {
    List.of("a", "b", "c").forEach(name -> enter(name, LARGE));
    enter("middling", new byte[1 << 20]);
    enter("small", new byte[100_000]);
    assertThat(started).containsExactly("a", "b", "small");

    uploads.leave(LARGE);
    assertThat(started).containsExactly("a", "b", "small", "c", "middling");
  }

  @Test
  void duringAFloodLargeFilesGoOneAtATimeAndSmallOnesStillGo() {
    memory.charge(CLIENT_BYTES);
    List.of("a", "b").forEach(name -> enter(name, LARGE));
    enter("small", new byte[100_000]);
    assertThat(started).containsExactly("a", "small");
    uploads.leave(LARGE);
    assertThat(started).contains("b");
  }

  @Test
  void aFloodCannotHaveWhatASecondLargeFileHolds() {
    List.of("a", "b").forEach(name -> enter(name, LARGE));
    assertThat(memory.hasRoom(false, false)).isTrue();
    memory.charge(CLIENT_BYTES / 2);
    assertThat(memory.hasRoom(false, true)).isFalse();
    uploads.leave(LARGE);
    assertThat(memory.hasRoom(false, false)).isTrue();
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
    List<byte[]> files = List.of(new byte[9], new byte[9], new byte[9]);
    files.forEach(file -> enter("small", file));
    assertThat(files)
        .map(file -> uploads.grow(file, 500L << 20))
        .containsExactly(true, true, false);
    enter("large", LARGE);
    assertThat(started).doesNotContain("large");
    uploads.leave(files.getFirst());
    assertThat(started).contains("large");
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
    for (int n = 0; n < 2 + 32; n++) {
      assertThat(enter("waits", LARGE)).isTrue();
    }
    assertThat(enter("refused", LARGE)).isFalse();
    uploads.leave(LARGE);
    assertThat(enter("waits", LARGE)).isTrue();
  }

  @Test
  void anImportWaitsForRoomAndGivesItBackHoweverItEnds() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    byte[] filler = new byte[(128 << 20) / 100];
    List.of(LARGE, LARGE, filler).forEach(body -> gateway.uploads().enter(body, () -> {}));
    ledger.schedule(
        5_000_000_000L,
        () -> {
          started.add("room");
          List.of(LARGE, LARGE, filler).forEach(gateway.uploads()::leave);
        });

    post(SALE + "/catalogue", admin, FILE).is(200, "created=1");
    assertThat(started).containsExactly("room");

    post(SALE + "/catalogue?gap=soon", admin, FILE).is(400);
    post(SALE + "/catalogue", admin, "Lot\n1\n").is(422);
    for (byte[] body : List.of(LARGE, LARGE, filler)) {
      gateway.uploads().enter(body, () -> started.add("fits"));
    }
    assertThat(started).containsExactly("room", "fits", "fits", "fits");
  }
}
