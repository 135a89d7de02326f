package gavel.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.photographs.PhotographNames;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PhotographCheckTest {
  private static final String ID = "ab".repeat(32);

  @ParameterizedTest
  @ValueSource(strings = {"/photographs/ID/large.jpg", "https://h.test/photographs/ID/large.jpg"})
  void aTypedAddressIsLookedForToo(String address) {
    var check = new PhotographCheck();
    check.add("spring", address.replace("ID", ID));

    assertThat(check.salesThatLackSome(Set.of())).containsExactly("spring");
    assertThat(check.salesThatLackSome(Set.copyOf(PhotographNames.ofEverySize(ID)))).isEmpty();
  }
}
