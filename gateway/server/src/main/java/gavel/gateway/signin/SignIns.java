package gavel.gateway.signin;

import gavel.gateway.admission.Workers;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.json.Problem;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The houses to which anyone may sign in. One instance serves every lane, and makes nothing for a
 * house until someone tries. See journal/signing-up.md.
 */
public final class SignIns {
  private final List<HouseSignIn> houses;
  private final Function<String, Workers> newThreads;
  private final LongSupplier nanos;
  private final Map<String, Workers> threads = new ConcurrentHashMap<>();
  private final Map<String, CodeFlow> flows = new ConcurrentHashMap<>();
  private final Map<String, MailedLinks> links = new ConcurrentHashMap<>();

  public SignIns(
      List<HouseSignIn> houses, Function<String, Workers> newThreads, LongSupplier nanos) {
    this.houses = houses;
    this.newThreads = newThreads;
    this.nanos = nanos;
  }

  /** Each house has its own, so that a server which hangs delays no other house. */
  public Workers threadsOf(String house) {
    return threads.computeIfAbsent(house, newThreads);
  }

  public CodeFlow codeFlow(String house, String origin) {
    if (find(house, origin).method() instanceof HouseSignIn.ByProvider provider) {
      return flows.computeIfAbsent(house, _ -> new CodeFlow(provider, nanos));
    }
    throw notOffered("by a provider");
  }

  public MailedLinks mailedLinks(String house, String origin) {
    if (find(house, origin).method() instanceof HouseSignIn.ByEmail email) {
      return links.computeIfAbsent(house, _ -> new MailedLinks(house, email, nanos));
    }
    throw notOffered("by email");
  }

  private HouseSignIn find(String house, String origin) {
    HouseSignIn found =
        houses.stream()
            .filter(it -> it.house().equals(house))
            .findFirst()
            .orElseThrow(() -> notOffered("here"));
    if (!found.origins().contains(origin)) {
      throw Problem.invalid(
          "signing in works only from the pages at " + found.origins().getFirst());
    }
    return found;
  }

  private static Problem notOffered(String how) {
    return Problem.notFound("this house does not sign people in " + how);
  }
}
