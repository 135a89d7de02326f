package gavel.accounts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class ConnectionsTest {
  private static final InetAddress LEDGER = InetAddress.ofLiteral("192.0.2.1");
  private static final InetAddress STRANGER = InetAddress.ofLiteral("192.0.2.2");

  private final Connections<String> connections = new Connections<>(3);

  @Test
  void aFloodFromOneAddressClosesOnlyItsOwn() {
    connections.opened("still shaking hands", LEDGER);
    connections.opened("0", STRANGER);
    assertThat(connections.opened("1", STRANGER)).isNull();

    for (int i = 2; i < 10; i++) {
      assertThat(connections.opened("" + i, STRANGER)).isEqualTo("" + (i - 2));
    }
  }

  /** An open bug. Behind a proxy, a ledger's address is also the strangers'. */
  @Test
  @Tag("known-limit")
  void aFloodThroughTheSameProxyStillClosesALedgersNewConnection() {
    connections.opened("still shaking hands", LEDGER);
    connections.opened("0", LEDGER);
    connections.opened("1", LEDGER);
    String closed = connections.opened("2", LEDGER);

    assertThatThrownBy(() -> assertThat(closed).isNotEqualTo("still shaking hands"))
        .isInstanceOf(AssertionError.class);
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
