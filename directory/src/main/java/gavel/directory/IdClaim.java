package gavel.directory;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.HouseIds.Provider;
import gavel.protocol.directory.Policy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's word on how a house's providers' ids begin, beside what is recorded. A prefix that
 * follows from the order of a list must never change, or one provider's users would become
 * another's. One that an operator chose is taken at their word. A prefix counts as used for good
 * once a claim says so.
 */
final class IdClaim {
  /** Older nodes cannot read the record. */
  static final int FORMAT = 3;

  private final HouseIds recorded;
  private final HouseIds claimed;

  /** The house's first claim in an upgraded cluster, whose bidders may have such ids already. */
  private final boolean inherited;

  IdClaim(Records records, HouseIds claimed) {
    this.claimed = claimed;
    recorded = records.ids(claimed.getHouse());
    Policy policy = records.policy();
    inherited = recorded.getProvidersCount() == 0 && (policy == null || policy.getFoundedAt() == 0);
  }

  boolean isRecorded() {
    return merged().equals(recorded);
  }

  @Nullable String conflict() {
    for (Provider next : news()) {
      for (Provider known : recorded.getProvidersList()) {
        boolean sameIssuer = known.getIssuer().equals(next.getIssuer());
        if (!next.getChosen() && (sameIssuer || known.getPrefix().equals(next.getPrefix()))) {
          return ("in the house %s, ids from %s would now begin with '%s', but those from %s have"
                  + " begun with '%s'. Add ',ids=PREFIX' to say which ids it is to give")
              .formatted(
                  claimed.getHouse(),
                  next.getIssuer(),
                  next.getPrefix(),
                  known.getIssuer(),
                  known.getPrefix());
        }
      }
    }
    return null;
  }

  HouseIds merged() {
    HouseIds.Builder merged = recorded.toBuilder();
    for (Provider next : news().stream().map(IdClaim::pair).distinct().toList()) {
      merged.addProviders(next.toBuilder().setUnused(!inherited));
    }
    for (Provider.Builder known : merged.getProvidersBuilderList()) {
      Provider pair = pair(known.build());
      if (claimed.getProvidersList().stream()
          .anyMatch(it -> !it.getUnused() && pair(it).equals(pair))) {
        known.clearUnused();
      }
    }
    return merged.build();
  }

  /** For a claim that has been logged, or that says nothing new. */
  Answer answer() {
    String conflict = conflict();
    return conflict == null
        ? Answer.newBuilder().setIds(recorded).build()
        : Answer.newBuilder().setIdsConflict(conflict).build();
  }

  private List<Provider> news() {
    return claimed.getProvidersList().stream()
        .filter(
            provider ->
                recorded.getProvidersList().stream()
                    .map(IdClaim::pair)
                    .noneMatch(pair(provider)::equals))
        .toList();
  }

  private static Provider pair(Provider provider) {
    return provider.toBuilder().clearChosen().clearUnused().build();
  }
}
