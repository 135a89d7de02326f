package gavel.accounts;

import static gavel.accounts.Samples.ANY_PORT;
import static gavel.accounts.Samples.SECRET;
import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.sold;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.SettlementSink.BooksRead;
import gavel.ports.SettlementSink.Outcome;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ServedClusterTest {
  @TempDir Path data;
  private SqliteDatabase database;
  private ServedCluster served;

  @BeforeEach
  void serveTheLiveCluster() throws Exception {
    database = SqliteDatabase.open(data);
    restart("");
    assertThat(served.admits("live")).isTrue();
  }

  @AfterEach
  void close() throws SQLException {
    database.close();
  }

  @Test
  void aRehearsalNeitherBooksNorFencesTheLiveClusterOut() throws Exception {
    try (var receiver = Receiver.start(ANY_PORT, null, data, List.of(SECRET), "", (it, _) -> it);
        var live = sinkOf("live", receiver);
        var rehearsal = sinkOf("rehearsal", receiver)) {
      var fenced = new CompletableFuture<Outcome>();
      long time = System.currentTimeMillis();
      rehearsal.fence(Fence.EVERY_SHARD, 99, time, new BooksRead(1, 99, 0, 0), fenced::complete);

      assertThat(fenced.get()).isEqualTo(Outcome.FAILED);
      assertThat(deliver(rehearsal, 1, 99, sold(1).setBuyer("bob")).get())
          .isEqualTo(Outcome.FAILED);
      assertThat(rehearsal.lastFailure()).contains("another cluster");
      assertThat(deliver(live, 1, 1, sold(1)).get()).isEqualTo(Outcome.BOOKED);
    }
  }

  @Test
  void aRehearsalDoesNotDisplaceAClusterThatIsDown() throws Exception {
    // Version 0.5.0 gave way after 5 s.
    for (int second = 0; second <= 6; second++) {
      assertThat(served.admits("rehearsal")).isFalse();
      Thread.sleep(1000);
    }
    assertThat(served.admits("live")).isTrue();
  }

  @Test
  void aLostClusterThatStillCallsCannotBarTheOneThatWasGivenTheBooks() throws Exception {
    assertThat(served.admits("restored")).isFalse();
    assertThat(served.admits("live")).isTrue();
    ServedCluster.handOver(data, "restored");
    assertThat(served.admits("live")).isFalse();
    assertThat(served.admits("restored")).isTrue();
  }

  @Test
  void aPinChoosesAtOnceAndTheChoiceOutlastsIt() throws Exception {
    served.admits("restored");
    served.admits("live");

    restart("restored");
    assertThat(served.admits("live")).isFalse();
    assertThat(served.admits("restored")).isTrue();

    restart("");
    assertThat(served.admits("restored")).isTrue();
  }

  @Test
  void aLedgerWithNoIdIsServedOnlyUntilAnIdIsKnown(@TempDir Path other) throws Exception {
    assertThat(served.admits("")).isFalse();

    try (var fresh = SqliteDatabase.open(other)) {
      assertThat(new ServedCluster(fresh, "").admits("")).isTrue();
      assertThat(new ServedCluster(fresh, "live").admits("")).isFalse();
    }
  }

  @Test
  void aClusterThatHasOnlyAnnouncedItselfKeepsTheBooks(@TempDir Path empty) throws Exception {
    var heard = new CompletableFuture<String>();
    var staff =
        new Receiver.Staff() {
          @Override
          public String house(String token, String sale) {
            return token;
          }

          @Override
          public void ledgerIsAt(String address) {
            heard.complete(address);
          }
        };
    try (var receiver = Receiver.start(ANY_PORT, null, empty, List.of(SECRET), "", staff);
        var live = sinkOf("live", receiver);
        var rehearsal = sinkOf("rehearsal", receiver)) {
      live.announce(System.currentTimeMillis());
      assertThat(heard.get()).isEqualTo("live:1");

      assertThat(deliver(rehearsal, 1, 99, sold(1)).get()).isEqualTo(Outcome.FAILED);
    }
  }

  private void restart(String pin) {
    served = new ServedCluster(database, pin);
  }

  private static WebhookSink sinkOf(String cluster, Receiver receiver) {
    return new WebhookSink(
        Samples.url(receiver.address(), "/v1/settlements"),
        List.of(SECRET),
        List::of,
        () -> cluster,
        cluster + ":1",
        Duration.ofMinutes(5));
  }
}
