package gavel.accounts;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import org.junit.jupiter.api.Test;

class MetadataTest {
  @Test
  void aLotsMetadataIsPostedAndARestoreReadsItBack() {
    Settlement.Builder settlement =
        Settlement.newBuilder().setId("s/1").setOutcome(LotStatus.PASSED).setSequence(1);
    assertThat(body(settlement.build())).doesNotContain("metadata");
    String body = body(settlement.addMetadata("Stock: S-1: boxed").build());
    assertThat(body).endsWith("\"metadata\":[{\"name\":\"Stock\",\"value\":\"S-1: boxed\"}]}");
    assertThat(Charge.parse(body).toSettlement()).isEqualTo(settlement.build());
  }

  private static String body(Settlement settlement) {
    return AccountsJson.MAPPER.writeValueAsString(Charge.of(settlement));
  }
}
