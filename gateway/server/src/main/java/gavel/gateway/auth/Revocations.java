package gavel.gateway.auth;

import gavel.directory.RevocationDates;
import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.protocol.directory.Revocation;
import gavel.routing.Failure;
import gavel.routing.Permit;
import gavel.routing.Router;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's list of when each person was last revoked. Any thread may use it. */
public final class Revocations {
  private record StalePermit(Revocations list, Caller caller) implements Permit {
    @Override
    public boolean isStale() {
      return list.isStale();
    }

    @Override
    public boolean isUnread() {
      return list.isUnread();
    }

    @Override
    public boolean isRevoked() {
      return list.cover(caller);
    }

    @Override
    public long revision() {
      return Objects.requireNonNull(list.feed).revision();
    }

    @Override
    public void add(Revocation revocation) {
      list.add(revocation);
    }
  }

  private final RevokedPeople dates = new RevokedPeople();

  /** By house, since one that controls its provider can sign any dates for any number of people. */
  private final Map<String, DatesAhead> shown = new ConcurrentHashMap<>();

  /**
   * Those whose revocations were made to cover a later date here, which the directory has yet to
   * get.
   */
  private final Queue<Person> postdated = new ConcurrentLinkedQueue<>();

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

  boolean isUnread() {
    RevocationFeed followed = feed;
    return followed != null && followed.doubt.isUnread();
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
    boolean awaitsList =
        isStale() && (router.hasJustReconnected() || (isUnread() && router.isConnected()));
    return awaitsList ? Failure.NO_QUORUM : null;
  }

  /** Whether the list has ever been read. No token is taken before that. */
  public boolean hasBeenRead() {
    RevocationFeed followed = feed;
    return followed == null || followed.firstRead.isDone();
  }

  /** Refuses with 503 until the list has been read. */
  public void requireRead() {
    if (!hasBeenRead()) {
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
    if (ends(person(caller.house(), caller.name(), caller.role()), lineage.asOf())) {
      return true;
    }
    for (var issuer : lineage.issuers().entrySet()) {
      if (ends(new Person(caller.house(), issuer.getKey(), true), issuer.getValue())) {
        return true;
      }
    }
    return false;
  }

  private boolean ends(Person person, long tokensDate) {
    if (tokensDate == Lineage.UNDATED_BIDDER.asOf()) {
      return dates.has(person);
    }
    return (tokensDate != 0 && dates.has(person.dated(tokensDate)))
        || dates.of(person).ends(tokensDate);
  }

  /**
   * The lineage of a token that is issued now. It takes the date of its holder's last revocation,
   * which the next one exceeds whatever any clock says.
   */
  public Lineage lineageFor(Caller issuer, String name, Role role) {
    long asOf = dates.of(person(issuer.house(), name, role)).askedAt();
    Lineage lineage = issuer.lineage().through(issuer.name(), asOf);
    return role == Role.BIDDER ? lineage.withProvider(null) : lineage;
  }

  /** Likewise, for a bidder who has asked for it themselves. */
  public Lineage lineageOfBidder(String house, String name) {
    return Lineage.dated(dates.of(person(house, name, Role.BIDDER)).askedAt());
  }

  /** For a token that no member of staff issues, and that has no date to go by. */
  public Lineage lineageIn(String house) {
    return Lineage.dated(dates.ofEveryoneIn(house).askedAt());
  }

  /**
   * Call it for a good token with a date that is still to come, as a fast clock gives.
   *
   * @throws Problem 401 if that is too far ahead to show that the token followed a revocation, or
   *     cannot be remembered for a later one
   */
  void checkDatesAhead(Caller caller, long now) {
    Lineage lineage = caller.lineage();
    checkDate(person(caller.house(), caller.name(), caller.role()), lineage.asOf(), now);
    lineage
        .issuers()
        .forEach((name, date) -> checkDate(new Person(caller.house(), name, true), date, now));
  }

  private void checkDate(Person person, long date, long now) {
    // A revocation keeps what has been noted, and that is in no cap of the directory's.
    boolean mayOutliveRevocation =
        date > now
            && (dates.countIn(person.house()) >= DatesAhead.MOST
                || !shownIn(person).note(person, date, now));
    Revoked revoked = dates.of(person);
    if (!revoked.equals(Revoked.NEVER) && date > revoked.at() && DatesAhead.isFar(date, now)) {
      throw new Problem(
          401,
          "token_revoked",
          "the token is dated over a day ahead, so it counts as older than a revocation");
    }
    if (mayOutliveRevocation) {
      throw Problem.unauthorized(
          "the token is dated ahead, as too many others have been; correct its issuer's clock");
    }
  }

  private DatesAhead shownIn(Person person) {
    return shown.computeIfAbsent(person.house(), _ -> new DatesAhead());
  }

  /**
   * One that is news also ends the tokens that have been shown here, whatever their dates. One that
   * nobody asked for only repeats another, which has done that already.
   */
  public synchronized void add(Revocation revocation) {
    Person person = Person.of(revocation);
    Revoked before = dates.own(person);
    Revoked after = before.with(Revoked.of(revocation));
    boolean isNews = after.askedAt() > dates.of(person).askedAt() && !revocation.getBy().isEmpty();
    if (person.isEveryone()) {
      dates.forgetBidders(person.house(), RevocationDates.biddersForgottenAt(revocation));
    }
    dates.put(person, after);
    if (isNews && person.isEveryone()) {
      // To raise the house's own date would lock everyone out.
      shownIn(person).near().forEach(this::raisePastShownDates);
    } else if (isNews) {
      raisePastShownDates(person);
      for (long date : shownIn(person).far(person)) {
        if (date > after.askedAt() && !dates.has(person.dated(date))) {
          postdate(person.dated(date), new Revoked(after.askedAt(), after.askedAt()));
        }
      }
    }
    version.incrementAndGet();
  }

  private void raisePastShownDates(Person person) {
    Revoked revoked = dates.of(person);
    long near = shownIn(person).latestNear(person);
    if (near >= revoked.at()) {
      postdate(person, new Revoked(revoked.askedAt(), near + 1));
    }
  }

  private void postdate(Person person, Revoked revoked) {
    dates.put(person, revoked);
    postdated.add(person);
  }

  /** Hands over those whose revocations have come to cover a later date since the last call. */
  void takePostdated(Consumer<Person> taker) {
    for (Person next = postdated.poll(); next != null; next = postdated.poll()) {
      taker.accept(next);
    }
  }

  /** Changes whenever a good token may have become revoked. */
  public long version() {
    return version.get();
  }

  /** Of the revocations that name just this person, unless they have been superseded. */
  Revoked of(Person person) {
    return dates.own(person);
  }

  List<Person> people() {
    return dates.all();
  }

  private static Person person(String house, String name, Role role) {
    return new Person(house, name, role != Role.BIDDER);
  }
}
