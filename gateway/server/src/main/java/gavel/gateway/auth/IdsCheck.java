package gavel.gateway.auth;

import static java.util.stream.Collectors.groupingBy;

import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.HouseIds;
import gavel.routing.Outcome;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the directory whether each provider gives the ids that it always has. Until it says so, that
 * house's providers' tokens are not taken. One answer is enough, because no prefix that is added
 * later can cover an id that these providers give.
 */
public final class IdsCheck {
  private static final Logger log = LoggerFactory.getLogger(IdsCheck.class);
  private static final long RETRY_NANOS = 250_000_000;

  private final Tokens tokens;
  private final Directory directory;
  private final Loop loop;
  private final CompletableFuture<String> conflict = new CompletableFuture<>();
  private final Map<String, List<ProviderIds>> byHouse;
  private final Set<String> unanswered;

  private IdsCheck(Tokens tokens, Directory directory, Loop loop) {
    this.tokens = tokens;
    this.directory = directory;
    this.loop = loop;
    byHouse = tokens.ids().stream().collect(groupingBy(ProviderIds::house));
    unanswered = new HashSet<>(byHouse.keySet());
  }

  /** Yields what is wrong with the list, or an empty text once all of it is confirmed. */
  public static CompletableFuture<String> start(Tokens tokens, Directory directory, Loop loop) {
    var check = new IdsCheck(tokens, directory, loop);
    check.byHouse.forEach(
        (house, providers) -> {
          tokens.doubt(house, "the ledgers have yet to confirm this provider's ids");
          loop.execute(() -> check.ask(house, providers));
        });
    return check.byHouse.isEmpty() ? CompletableFuture.completedFuture("") : check.conflict;
  }

  private void ask(String house, List<ProviderIds> providers) {
    var claim = HouseIds.newBuilder().setHouse(house);
    providers.forEach(provider -> claim.addProviders(provider.claim()));
    directory.ask(
        Ask.newBuilder().setClaimIds(claim).build(),
        outcome -> {
          if (!(outcome instanceof Outcome.Done<Answer>(Answer answer))
              || answer.getStatus() != Answer.Status.OK) {
            loop.schedule(RETRY_NANOS, () -> ask(house, providers));
          } else if (answer.hasIdsConflict()) {
            refuse(house, answer.getIdsConflict());
          } else {
            confirm(house, answer.getIds());
          }
        });
  }

  private void refuse(String house, String why) {
    tokens.doubt(house, "this gateway's identity providers are set up wrongly; its log says how");
    log.error("Refusing identity providers' tokens: {}", why);
    conflict.complete(why);
  }

  private void confirm(String house, HouseIds recorded) {
    unanswered.remove(house);
    tokens.trust(house, recorded);
    if (unanswered.isEmpty()) {
      conflict.complete("");
    }
  }
}
