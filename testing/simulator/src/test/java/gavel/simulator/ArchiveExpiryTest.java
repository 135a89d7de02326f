package gavel.simulator;

import static gavel.simulator.ArchivedSale.LOT;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Ask;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Expiry of the runs before a renewal, which no later run names. */
class ArchiveExpiryTest {
  private static final long KEEP_MILLIS = 160_000;

  private final ArchivedSale sale =
      new ArchivedSale(
          11,
          3,
          it -> Objects.requireNonNull(it.machines.getFirst().store).keepMillis = KEEP_MILLIS);

  @Test
  void aTimeJustBeforeARenewalCanBeRestoredForAsLongAsAnyOther() throws IOException {
    sale.world.run(20_000);
    long price = sale.bid();
    sale.awaitArchived();
    long until = sale.world.time();
    sale.world.run(1000);
    sale.bid();
    renew();
    sale.world.run(until + KEEP_MILLIS - 18_000 - sale.world.time());
    // Expiry counts back from the shards' last runs, and new owners write new ones.
    sale.machines.forEach(machine -> machine.stop(true));
    sale.machines.forEach(Machine::start);
    sale.world.run(until + KEEP_MILLIS - 1000 - sale.world.time());
    sale.machines.forEach(machine -> machine.stop(false));
    sale.machines.forEach(sale::empty);

    assertThat(sale.holdings(until).gaps()).isEmpty();
    sale.finish(sale.machines, sale.claim(sale.machines, until));
    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
  }

  @Test
  void whatCameBeforeARenewalGoesOnceThatIsOld() {
    sale.bid();
    sale.awaitArchived();
    Set<String> early = Set.copyOf(sale.store.objects.keySet());
    renew();
    sale.world.run(KEEP_MILLIS * 3 / 2);

    assertThat(sale.store.objects.keySet())
        .filteredOn(early::contains)
        .isNotEmpty()
        .allMatch(it -> it.contains("/control/") || it.startsWith("clusters/"));
  }

  private void renew() {
    sale.awaitArchived();
    var renew = Ask.newBuilder().setRenewArchive(Ask.Empty.getDefaultInstance());
    sale.operator.ask(sale.owner().name, renew, _ -> {});
    sale.world.run(2000);
    sale.awaitArchived();
  }

  @Test
  void clocksThatJumpYearsAheadLeaveTheTimeBeforeThatToRestore() throws IOException {
    long price = sale.bid();
    sale.awaitArchived();
    long until = sale.world.time();
    long ahead = Duration.ofDays(1000).toMillis();
    sale.world.run(1000);
    sale.machines.forEach(it -> it.clockStep = ahead);
    sale.cluster.gateways.forEach(it -> it.clockError = ahead);
    sale.world.run(KEEP_MILLIS * 3 / 2);
    sale.machines.forEach(it -> it.clockStep = 0);
    sale.cluster.gateways.forEach(it -> it.clockError = 0);
    sale.loseEveryDisk();

    sale.finish(sale.machines, sale.claim(sale.machines, until));
    assertThat(sale.view(LOT).getPrice()).isEqualTo(price);
  }
}
