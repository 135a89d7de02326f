package gavel.directory;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.HouseIds.Provider;
import gavel.protocol.directory.HousePrefix;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's word on how a house's providers' ids begin, beside what is recorded. A prefix that
 * follows from the order of a list must never change, or one provider's users would become
 * another's. One that an operator chose is taken at their word.
 *
 * <p>A gateway learns a house's prefixes once, before it takes any provider's token. So one that is
 * added later must cover no id that a recorded prefix can give.
 */
final class IdClaim {
  private final HouseIds recorded;
  private final HouseIds claimed;

  IdClaim(DirectoryRecords records, HouseIds claimed) {
    this.claimed = claimed;
    recorded = records.ids(claimed.getHouse());
  }

  /** A house's record once a prefix has been released. */
  static HouseIds without(DirectoryRecords records, HousePrefix released) {
    HouseIds recorded = records.ids(released.getHouse());
    List<Provider> kept =
        recorded.getProvidersList().stream()
            .filter(provider -> !provider.getPrefix().equals(released.getPrefix()))
            .toList();
    return recorded.toBuilder().clearProviders().addAllProviders(kept).build();
  }

  boolean isRecorded() {
    return news().isEmpty();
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
      if (claimed.getGuarded() && coversOthersIds(next.getPrefix())) {
        return ("in the house %s, ids that begin with '%s' may already be other people's. Give %s"
                + " a prefix that is a URL and a bar, such as ',ids=https://club|'")
            .formatted(claimed.getHouse(), next.getPrefix(), next.getIssuer());
      }
    }
    return null;
  }

  private boolean coversOthersIds(String prefix) {
    List<String> known = recorded.getProvidersList().stream().map(Provider::getPrefix).toList();
    int reserved = ReservedPrefix.lengthIn(prefix);
    return !known.contains(prefix)
        && known.stream().anyMatch(other -> prefix.startsWith(other) && other.length() >= reserved);
  }

  HouseIds merged() {
    return recorded.toBuilder()
        .addAllProviders(news().stream().map(IdClaim::stored).distinct().toList())
        .build();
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
        .filter(provider -> !recorded.getProvidersList().contains(stored(provider)))
        .toList();
  }

  private static Provider stored(Provider provider) {
    return provider.toBuilder().clearChosen().build();
  }
}
