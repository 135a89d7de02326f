package gavel.ports;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Revocation;
import org.junit.jupiter.api.Test;

class ReleaseTest {
  @Test
  void aRevocationsIssuersMakeItWaitForNoUpgrade() {
    var ask = Ask.newBuilder().setRevoke(Revocation.newBuilder().setBy("bob")).addIssuers("sam");

    assertThat(Release.neededBy(ask.build())).isEqualTo(4);
  }
}
