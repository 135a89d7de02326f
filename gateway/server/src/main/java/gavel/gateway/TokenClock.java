package gavel.gateway;

import gavel.gateway.api.Api;
import gavel.gateway.auth.Tokens;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has tokens dated and checked by most machines' time while this one's clock is wrong. */
final class TokenClock {
  private static final Logger LOG = LoggerFactory.getLogger(TokenClock.class);
  private static final long REVIEW_MILLIS = 50;

  private TokenClock() {}

  static void start(Api.Lane lane) {
    lane.loop().execute(() -> lane.loop().every(REVIEW_MILLIS, () -> review(lane)));
  }

  private static void review(Api.Lane lane) {
    Tokens tokens = lane.tokens();
    long correction = lane.router().clockCorrection();
    if (correction != tokens.clockCorrection()) {
      tokens.setClockCorrection(correction);
      if (correction == 0) {
        LOG.info("this machine's clock agrees with the ledger nodes' again");
      } else {
        LOG.atWarn()
            .addKeyValue("ahead_ms", -correction)
            .log("this machine's clock is wrong, so tokens go by the ledger nodes' time");
      }
    }
  }
}
