package gavel.gateway.api;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A file that takes 103 steps, whose ledger falls silent after one of them. */
class LongImportApiTest extends ApiFixture {
  private static final int LAST_STEP = 103;
  private static final String FILE =
      IntStream.rangeClosed(1, 20_001)
          .mapToObj(lot -> lot + ",Vase,100\n")
          .collect(joining("", "Lot,Title,Opening\n", ""));

  @BeforeEach
  void createSale() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
  }

  @Test
  void aShortOutageIsOnlyADelay() {
    importThroughOutage(60, 10).is(200, "created=20001", "unchanged=0");
    get(SALE, admin).is(200, "lots=20001");
  }

  @Test
  void aLongOutageLeavesNothing() {
    importThroughOutage(60, 300).is(503, "code=no_quorum");
    ledger.pass(300_000);
    get(SALE, admin).is(200, "lots=0");
    get(SALE + "/import", admin).is(200, "rows=0");
    upload(FILE).is(200, "created=20001");
  }

  @Test
  void aFileThatWaitsForTheArchiveIsAnsweredWithoutRetries() {
    var commands = new AtomicInteger();
    ledger.afterCommand = commands::incrementAndGet;
    ledger.archiveIsDown = true;

    post(SALE + "/bidders/import", admin, "Bidder,Status\nann,declined\n")
        .is(503, "code=outcome_unknown");

    assertThat(commands).as("its first step, its rows and its last").hasValue(3);
  }

  @Test
  void theKeyFetchesAnAnswerThatWasLost() {
    importThroughOutage(LAST_STEP, 300).is(503, "code=outcome_unknown");
    ledger.pass(300_000);
    get(SALE, admin).is(200, "lots=20001");
    upload(FILE).is(200, "created=20001");
    upload(FILE + "0,Urn,100\n").is(422, "code=key_reused");
    post(SALE + "/catalogue", admin, FILE).is(200, "unchanged=20001");
  }

  @Test
  void aFaultInTheLastRowThatOnlyTheSaleCanSeeSavesNothing() {
    upload(FILE + "0," + "x".repeat(1_001) + ",100\n").is(422, "errors/0/cell=B20003");
    get(SALE, admin).is(200, "lots=0");
  }

  @Test
  void aDryRunNamesEachChangeOnceThoughAnswersAreLost() {
    String file = FILE.substring(0, FILE.indexOf("\n2001,"));
    upload(file).is(200);
    for (int seconds : List.of(3, 30)) {
      ledger.pass(1_000);
      fallSilent(4, seconds);
      Reply dry = post(SALE + "/catalogue?dry_run=true", admin, file.replace(",100", ",200"));
      assertThat(dry.is(200).json().get("changes").findValuesAsString("id"))
          .isEqualTo(IntStream.rangeClosed(1, 2_000).mapToObj(String::valueOf).toList());
    }
  }

  private Reply importThroughOutage(int afterStep, int seconds) {
    fallSilent(afterStep, seconds);
    return upload(FILE);
  }

  private void fallSilent(int afterStep, int seconds) {
    var commands = new AtomicInteger();
    ledger.afterCommand =
        () -> {
          if (commands.incrementAndGet() == afterStep) {
            ledger.mute = true;
            ledger.schedule(TimeUnit.SECONDS.toNanos(seconds), () -> ledger.mute = false);
          }
        };
  }

  private Reply upload(String file) {
    return send("POST", SALE + "/catalogue", admin, file, "Idempotency-Key", "k");
  }
}
