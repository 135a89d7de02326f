package gavel.gateway.auth;

import gavel.directory.ReservedPrefix;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.PlatformIds;
import gavel.protocol.directory.HouseIds;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * Turns one provider's subjects into its house's ids. A subject is unique only within its issuer,
 * so every issuer but the house's first has a prefix, unless the house has chosen otherwise.
 */
final class ProviderIds {
  private final IdentityProvider provider;
  private final String prefix;

  /** Longer prefixes that the house has or once had, with which a subject could be made up. */
  private final Set<String> taken = new CopyOnWriteArraySet<>();

  ProviderIds(IdentityProvider provider, List<IdentityProvider> all) {
    this.provider = provider;
    List<IdentityProvider> ofHouse =
        all.stream().filter(other -> other.house().equals(provider.house())).toList();
    prefix = prefix(provider, ofHouse.getFirst());
    ofHouse.forEach(other -> avoid(prefix(other, ofHouse.getFirst())));
  }

  String house() {
    return provider.house();
  }

  /** Keeps clear of a house's recorded prefixes too, since dropped providers' bidders remain. */
  void avoid(HouseIds recorded) {
    if (recorded.getHouse().equals(house())) {
      recorded.getProvidersList().forEach(other -> avoid(other.getPrefix()));
    }
  }

  private void avoid(String other) {
    if (other.length() > prefix.length()) {
      taken.add(other);
    }
  }

  /** What the directory is asked to remember. */
  HouseIds.Provider claim() {
    return HouseIds.Provider.newBuilder()
        .setIssuer(provider.issuer())
        .setPrefix(prefix)
        .setChosen(provider.ids() != null)
        .build();
  }

  private static String prefix(IdentityProvider provider, IdentityProvider first) {
    if (provider.ids() != null) {
      return provider.ids();
    }
    return provider.issuer().equals(first.issuer()) ? "" : provider.issuer() + "|";
  }

  /**
   * The id of a token's subject.
   *
   * @throws Problem 401 if it would be no id, or one of another provider's or a platform's
   */
  String of(String subject) {
    String id = prefix + subject;
    if (ReservedPrefix.lengthIn(id) > prefix.length() || taken.stream().anyMatch(id::startsWith)) {
      throw Problem.unauthorized("the token's subject is among another identity provider's ids");
    }
    if (!PlatformIds.platform(id).isEmpty()) {
      throw Problem.unauthorized("the token's subject is the id of another platform's bidder");
    }
    try {
      return Fields.checkId("the id made from the token's subject", id);
    } catch (Problem notAnId) {
      throw Problem.unauthorized(String.valueOf(notAnId.getMessage()));
    }
  }
}
