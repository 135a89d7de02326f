package gavel.gateway.api;

import static java.util.stream.Collectors.joining;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A file of three parts, whose ledger falls silent as it saves the second. */
class LongImportApiTest extends ApiFixture {
  private static final String FILE =
      IntStream.rangeClosed(1, 20_001)
          .mapToObj(lot -> lot + ",Vase,100\n")
          .collect(joining("", "Lot,Title,Opening\n", ""));

  @Test
  void aShortOutageLeavesNoHalfCatalogue() {
    importThroughOutage(10).is(200, "created=20001", "unchanged=0");
    get(SALE, admin).is(200, "lots=20001");
  }

  @Test
  void aLongOutageIsReportedAndImportingAgainFinishes() {
    importThroughOutage(300).refuses(503, "partly_imported", "the first 10000 rows were saved");
    ledger.pass(300_000);
    post(SALE + "/catalogue", admin, FILE).is(200, "created=1", "unchanged=20000");
  }

  private Reply importThroughOutage(int seconds) {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    var commands = new AtomicInteger();
    ledger.afterCommand =
        () -> {
          // Three dry runs come first.
          if (commands.incrementAndGet() == 5) {
            ledger.mute = true;
            ledger.schedule(TimeUnit.SECONDS.toNanos(seconds), () -> ledger.mute = false);
          }
        };
    return post(SALE + "/catalogue", admin, FILE);
  }
}
