package gavel.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  private static final InetAddress LEDGER = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress STRANGER = InetAddress.ofLiteral("192.0.2.2");

  private static final long GRACE = 500;

  private long now;
  private final Connections<String> connections = new Connections<>(3, GRACE, () -> now);

  @Test
  void aFloodFromOneAddressClosesOnlyItsOwn() {
    connections.opened("still shaking hands", LEDGER);
    connections.opened("0", STRANGER);
    assertThat(connections.opened("1", STRANGER)).isNull();

    for (int i = 2; i < 10; i++) {
      assertThat(connections.opened("" + i, STRANGER)).isEqualTo("" + (i - 2));
    }
  }

  @Test
  void aFloodThroughTheLedgersProxyWaitsUntilTheOldestHasHadItsTime() {
    connections.opened("still shaking hands", LEDGER);
    connections.opened("0", LEDGER);
    assertThat(connections.isTooSoon()).isFalse();
    connections.opened("1", LEDGER);
    now = GRACE - 1;
    assertThat(connections.isTooSoon()).isTrue();

    connections.trusted("still shaking hands", LEDGER);
    assertThat(connections.isTooSoon()).isTrue();
    now = GRACE;
    assertThat(connections.isTooSoon()).isFalse();
    assertThat(connections.opened("2", LEDGER)).isEqualTo("0");
  }

  @Test
  void aFloodFromElsewhereKeepsNoLedgerWaiting() {
    connections.opened("known", LEDGER);
    connections.trusted("known", LEDGER);
    connections.opened("0", STRANGER);
    connections.opened("1", STRANGER);
    assertThat(connections.isTooSoon()).isFalse();
  }

  @Test
  void trustedOnesStayAndCountTowardTheLimit() {
    for (int i = 0; i < 3; i++) {
      connections.opened("" + i, LEDGER);
      connections.trusted("" + i, LEDGER);
    }

    assertThat(connections.opened("too many", LEDGER)).isEqualTo("too many");
    connections.closed("0", LEDGER);
    assertThat(connections.opened("in its place", LEDGER)).isNull();
  }
}
