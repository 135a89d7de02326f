package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressesTest {
  @ParameterizedTest
  @ValueSource(strings = {"gavel_ledger_1", "a-1.example.", "10.0.0.1", "[::1]"})
  void takesTheNamesThatContainersHave(String host) {
    assertThat(Addresses.check(host + ":8180"))
        .isEqualTo(InetSocketAddress.createUnresolved(host, 8180));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", ":1", "a:", "a:65536", "::1:80", "http://a:1", "a b:1"})
  void refusesAnythingElse(String text) {
    assertThatThrownBy(() -> Addresses.check(text)).hasMessageContaining("is not HOST:PORT");
  }

  @Test
  void aMachinesOwnNameMustNotHideItOnLoopback() throws UnknownHostException {
    var named = InetAddress.getByAddress("ledger-1.internal", new byte[] {127, 0, 1, 1});
    assertThatThrownBy(() -> Addresses.reachable(new InetSocketAddress(named, 1)))
        .hasMessageStartingWith("ledger-1.internal is 127.0.1.1");
    assertThat(Addresses.convert("127.0.1.1:1").getPort()).isEqualTo(1);
  }
}
