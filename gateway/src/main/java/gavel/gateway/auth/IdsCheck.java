package gavel.gateway.auth;

import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.HouseIds;
import gavel.routing.Outcome;
import gavel.routing.Router;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the directory whether each provider gives the ids that it always has. Until it says so, that
 * house's providers' tokens are not taken.
 */
public final class IdsCheck {
  private static final Logger log = LoggerFactory.getLogger(IdsCheck.class);
  private static final long RETRY_NANOS = 250_000_000;

  private final Tokens tokens;
  private final Router router;
  private final Loop loop;
  private final CompletableFuture<String> conflict = new CompletableFuture<>();
  private int unanswered;

  private IdsCheck(Tokens tokens, Router router, Loop loop) {
    this.tokens = tokens;
    this.router = router;
    this.loop = loop;
  }

  /** Yields what is wrong with the list, or an empty text once all of it is confirmed. */
  public static CompletableFuture<String> start(
      List<IdentityProvider> providers, Tokens tokens, Router router, Loop loop) {
    var check = new IdsCheck(tokens, router, loop);
    List<HouseIds> claims = ProviderIds.claims(providers);
    check.unanswered = claims.size();
    for (HouseIds claim : claims) {
      tokens.doubt(claim.getHouse(), "the ledgers have yet to confirm this provider's ids");
      loop.execute(() -> check.ask(claim));
    }
    return claims.isEmpty() ? CompletableFuture.completedFuture("") : check.conflict;
  }

  private void ask(HouseIds claim) {
    router.ask(
        Ask.newBuilder().setClaimIds(claim).build(),
        outcome -> {
          if (outcome instanceof Outcome.Done<Answer>(Answer answer)
              && answer.getStatus() == Answer.Status.OK) {
            answered(claim.getHouse(), answer);
          } else {
            loop.schedule(RETRY_NANOS, () -> ask(claim));
          }
        });
  }

  private void answered(String house, Answer answer) {
    if (answer.hasIdsConflict()) {
      tokens.doubt(house, "this gateway's identity providers are set up wrongly; its log says how");
      log.error("Refusing identity providers' tokens: {}", answer.getIdsConflict());
      conflict.complete(answer.getIdsConflict());
    } else {
      tokens.trust(house, answer.getIds());
      if (--unanswered == 0) {
        conflict.complete("");
      }
    }
  }
}
