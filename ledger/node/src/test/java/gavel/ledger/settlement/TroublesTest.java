package gavel.ledger.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.Settlement;
import org.junit.jupiter.api.Test;

class TroublesTest {
  private final Troubles troubles = new Troubles();

  @Test
  void aStuckSettlementIsShownWhileOthersAreBooked() {
    troubles.note(settlement("st_1"), Outcome.FAILED);
    assertThat(troubles.describe(_ -> false, "HTTP 401")).contains("HTTP 401");

    troubles.note(settlement("st_1"), Outcome.CONFLICT);
    troubles.note(settlement("st_2"), Outcome.FENCED);
    assertThat(troubles.describe(_ -> false, "HTTP 401")).contains("higher token");

    troubles.note(settlement("st_2"), Outcome.BOOKED);
    assertThat(troubles.describe(_ -> false, "HTTP 401"))
        .isEqualTo("the receiver has booked st_1 with another body");
    assertThat(troubles.describe(_ -> true, "HTTP 401")).isEmpty();
  }

  private static Settlement settlement(String id) {
    return Settlement.newBuilder().setId(id).build();
  }
}
