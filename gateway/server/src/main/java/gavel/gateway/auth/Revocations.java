package gavel.gateway.auth;

import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.protocol.directory.Revocation;
import gavel.routing.Failure;
import gavel.routing.Permit;
import gavel.routing.Router;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One process's list of when each person was last revoked. It only grows. Any thread may use it.
 */
public final class Revocations {
  /** A bidder and a member of staff are different people, whatever their names. */
  record Person(String house, String name, boolean staff) {
    static Person of(Revocation revocation) {
      return new Person(revocation.getHouse(), revocation.getName(), revocation.getStaff());
    }
  }

  private record StalePermit(Revocations list, Caller caller) implements Permit {
    @Override
    public boolean isStale() {
      return list.isStale();
    }

    @Override
    public boolean isRevoked() {
      return list.cover(caller);
    }
  }

  private final Map<Person, Long> dates = new ConcurrentHashMap<>();
  private final AtomicLong version = new AtomicLong();
  private volatile @Nullable RevocationFeed feed;

  /** Starts to follow the directory. No token is taken until the result completes. */
  public CompletableFuture<Void> follow(Router router, Loop loop) {
    return follow(router::ask, router::isConnected, loop);
  }

  /**
   * Likewise.
   *
   * @param isConnected false while the nodes that answer are a minority, whose copies grow old
   */
  public CompletableFuture<Void> follow(
      Directory directory, BooleanSupplier isConnected, Loop loop) {
    var started = new RevocationFeed(this, directory, isConnected, loop);
    feed = started;
    loop.execute(started::poll);
    return started.firstRead.copy();
  }

  /** Calls back on the given loop once every revocation so far is here, or else after a second. */
  public void catchUp(Loop loop, Runnable then) {
    RevocationFeed followed = feed;
    if (followed == null) {
      then.run();
    } else {
      followed.catchUp(() -> loop.execute(then));
    }
  }

  /** Whether the process has just stood still, so that requests should wait for the next read. */
  public boolean isInDoubt() {
    RevocationFeed followed = feed;
    return followed != null && followed.doubt.lasts();
  }

  /** Whether the list was last known to be current so long ago that it may lack a revocation. */
  public boolean isStale() {
    RevocationFeed followed = feed;
    return followed != null && followed.doubt.isStale();
  }

  /** Makes a caller's calls. If the list is stale, the router asks again before it sends them. */
  public void onBehalfOf(@Nullable Caller caller, Router router, Runnable calls) {
    if (caller == null || !isStale()) {
      calls.run();
    } else {
      router.provisionally(new StalePermit(this, caller), calls);
    }
  }

  /**
   * Why a caller may not be shown what was read for them, if so. The read may have waited out a
   * cut, in which their token may have been revoked.
   */
  public @Nullable Failure whyWithhold(Caller caller, Router router) {
    if (cover(caller)) {
      return Failure.REVOKED;
    }
    return isStale() && router.hasJustReconnected() ? Failure.NO_QUORUM : null;
  }

  /** Refuses with 503 until the list has been read. */
  public void requireRead() {
    RevocationFeed followed = feed;
    if (followed != null && !followed.firstRead.isDone()) {
      throw KeyWait.problem("the list of revoked tokens has yet to be read from a ledger node");
    }
  }

  /** Likewise, and with 401 if the caller's token is revoked. */
  public void check(Caller caller) {
    requireRead();
    if (cover(caller)) {
      throw Problem.of(Failure.REVOKED);
    }
  }

  public boolean cover(Caller caller) {
    Lineage lineage = caller.lineage();
    if (dateOf(person(caller.house(), caller.name(), caller.role())) > lineage.asOf()) {
      return true;
    }
    for (var issuer : lineage.issuers().entrySet()) {
      if (dateOf(new Person(caller.house(), issuer.getKey(), true)) > issuer.getValue()) {
        return true;
      }
    }
    return false;
  }

  /**
   * The lineage of a token that is issued now. It takes the date of its holder's last revocation,
   * which the next one exceeds whatever any clock says.
   */
  public Lineage lineageFor(Caller issuer, String name, Role role) {
    return issuer.lineage().through(issuer.name(), dateOf(person(issuer.house(), name, role)));
  }

  public void add(Revocation revocation) {
    dates.merge(Person.of(revocation), revocation.getAt(), Math::max);
    version.incrementAndGet();
  }

  /** Changes whenever a good token may have become revoked. */
  public long version() {
    return version.get();
  }

  long dateOf(Person person) {
    return dates.getOrDefault(person, 0L);
  }

  Set<Person> people() {
    return dates.keySet();
  }

  private static Person person(String house, String name, Role role) {
    return new Person(house, name, role != Role.BIDDER);
  }
}
