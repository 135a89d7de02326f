package gavel.gateway.api;

import gavel.protocol.directory.BroadcasterPool;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The part of a page's security policy that lets it reach every broadcaster, since it may be moved
 * to any. Proxies refuse long headers, so a large pool is named by its domains.
 */
final class BroadcasterSources {
  private static final int MOST_NAMED = 32;

  /** Of a host's name that has at least three, and is no IP address. */
  private static final Pattern FIRST_LABEL = Pattern.compile("//[^.]+(?=\\.[^.]+\\.[^:/]*[a-z])");

  private record Made(long poolMadeAt, String sources) {}

  /** A pool may have a thousand members, and a gateway serve as many pages in a second. */
  private static final ThreadLocal<Made> LAST = ThreadLocal.withInitial(() -> new Made(0, ""));

  private BroadcasterSources() {}

  static String of(BroadcasterPool pool) {
    if (LAST.get().poolMadeAt != pool.getMadeAt()) {
      boolean isLarge = pool.getMembersCount() > MOST_NAMED;
      String sources =
          pool.getMembersList().stream()
              .map(member -> " ws" + member.getUrl().substring("http".length()))
              .map(url -> isLarge ? FIRST_LABEL.matcher(url).replaceFirst("//*") : url)
              .distinct()
              .collect(Collectors.joining());
      LAST.set(new Made(pool.getMadeAt(), sources));
    }
    return LAST.get().sources;
  }
}
