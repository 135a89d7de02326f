package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class GatewayNameTest {
  private static final InetSocketAddress ANY = InetSocketAddress.createUnresolved("0.0.0.0", 8080);

  @Test
  void gatewaysWithOneHostNameAndPortHaveNamesOfTheirOwn() {
    byte[] card = {2, 0, 0, 0, 0, 1};
    List<String> names =
        List.of(
            GatewayName.of("web", card, ANY),
            GatewayName.of("web", new byte[] {2, 0, 0, 0, 0, 2}, ANY),
            GatewayName.of("web", card, InetSocketAddress.createUnresolved("127.0.0.2", 8080)));

    assertThat(names).doesNotHaveDuplicates().allMatch(name -> name.startsWith("web:8080-"));
  }

  @Test
  void aRestartKeepsTheName() throws IOException {
    String first = GatewayName.onThisMachine(ANY);

    assertThat(GatewayName.onThisMachine(ANY)).isEqualTo(first);
  }
}
