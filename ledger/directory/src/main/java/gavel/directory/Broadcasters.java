package gavel.directory;

import gavel.ports.Deadlines;
import gavel.protocol.directory.BroadcasterHealth;
import gavel.protocol.directory.BroadcasterPool;
import gavel.protocol.directory.BroadcasterPool.Member;
import gavel.protocol.directory.GatewayOffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Makes one pool of the broadcasters that are well, and says which of them hold more than their
 * share. See journal/steering-to-broadcasters.md.
 */
final class Broadcasters {
  /** Pages are moved off one that is this many times as full as the pool. */
  private static final double OVERFULL = 1.07;

  /** Nobody is moved from a broadcaster that is less full, for its laps take under 100 ms. */
  private static final double COMFORTABLE = 0.5;

  /** The rest of its places are left for a dead neighbour's pages. */
  private static final double STEERED_PLACES = 0.9;

  private static final int MOST_EXPLAINED = 20;
  private static final int LEVELLING_ROUNDS = 4;

  /** One that has been unfit for this long has not merely had a hitch. */
  private static final long SICK_MILLIS = 3 * Deadlines.FIT;

  /** A run that ends sooner is short, and a fitness that ended sooner is recent. */
  private static final long MEMORY_MILLIS = 120_000;

  private static final class Known {
    GatewayOffer offer = GatewayOffer.getDefaultInstance();
    long heardAt;

    /** How many of its runs in a row were short, and the length of the last. */
    int shortRuns;

    long lastRun;

    BroadcasterHealth health() {
      return offer.getHealth();
    }

    /** One that keeps crashing or freezing must show that it has stopped. */
    boolean isOnProbation() {
      return shortRuns >= 2 && health().getUnbrokenMs() < 2 * lastRun;
    }

    boolean isSound() {
      return health().getUnfitMs() == 0 && !isOnProbation();
    }

    boolean isDoubtful() {
      return !isSound() && health().getWasFit() && health().getUnfitMs() < MEMORY_MILLIS;
    }

    boolean isSick() {
      return health().getUnfitMs() >= SICK_MILLIS || isOnProbation();
    }

    String whyLeftOut() {
      if (offer.getBroadcasterUrl().isEmpty()) {
        return "has no --advertise";
      } else if (offer.getCapacity() == 0) {
        return "is stopping, is cut off or has lost its leases";
      } else if (isOnProbation()) {
        return "keeps restarting or freezing";
      }
      return health().getUnbrokenMs() < Deadlines.FIT ? "has just started" : "stalls or lags";
    }

    boolean isOpen() {
      return offer.getCapacity() > 0 && !offer.getBroadcasterUrl().isEmpty();
    }
  }

  private final Map<String, Known> byName = new TreeMap<>();

  /** For those that have too many pages, how many they should keep. */
  private final Map<String, Integer> allowed = new HashMap<>();

  private BroadcasterPool pool = BroadcasterPool.getDefaultInstance();
  private int running;

  void heard(GatewayOffer offer, long now) {
    Known known = byName.computeIfAbsent(offer.getName(), _ -> new Known());
    long unbroken = offer.getHealth().getUnbrokenMs();
    long lastBreak = known.heardAt - known.health().getUnbrokenMs();
    // An offer that was long on its way also looks like a later break, but not by so much.
    boolean hasBroken =
        unbroken < known.health().getUnbrokenMs()
            || now - unbroken - lastBreak > Deadlines.DIRECTORY_CALL + Deadlines.CALL;
    if (known.offer.hasHealth() && hasBroken) {
      known.lastRun = now - unbroken - lastBreak;
      known.shortRuns = known.lastRun < MEMORY_MILLIS ? known.shortRuns + 1 : 0;
    }
    known.offer = offer;
    known.heardAt = now;
  }

  /** How many of its pages it should send elsewhere. It may have sent some since the review. */
  int surplus(GatewayOffer offer) {
    return Math.max(
        0, offer.getClients() - allowed.getOrDefault(offer.getName(), Integer.MAX_VALUE));
  }

  BroadcasterPool pool() {
    return pool;
  }

  int running() {
    return running;
  }

  /** Makes the pool afresh, of those that have been heard in the last {@code silence} ms. */
  void review(long now, long silence) {
    byName.values().removeIf(known -> now - known.heardAt > Deadlines.FORGOTTEN);
    List<Known> heard = byName.values().stream().filter(it -> now - it.heardAt <= silence).toList();
    running = heard.size();
    List<Known> open = heard.stream().filter(Known::isOpen).toList();
    // If most are unwell, the cause is their load or the ledgers, and the rest cannot carry all.
    boolean isGeneral =
        open.stream().filter(Known::isDoubtful).count()
            > open.stream().filter(Known::isSound).count();
    List<Known> listed =
        open.stream().filter(it -> it.isSound() || (isGeneral && it.isDoubtful())).toList();
    Shares shares = new Shares(listed.stream().map(Known::health).toList());
    Map<String, Member> byUrl = new TreeMap<>();
    listed.forEach(
        it ->
            byUrl.merge(it.offer.getBroadcasterUrl(), member(it, shares, now), Broadcasters::sum));
    allowed.clear();
    if (!listed.isEmpty()) {
      limitToPlaces(byUrl);
      findSurpluses(open, byUrl);
    }
    BroadcasterPool.Builder made =
        BroadcasterPool.newBuilder()
            .addAllMembers(byUrl.values())
            .setMovers(allowed.size())
            .setMadeAt(now)
            .setLeftOutInAll(byName.size() - listed.size());
    Set<Known> given = Set.copyOf(listed);
    byName.values().stream()
        .filter(known -> !given.contains(known))
        .limit(MOST_EXPLAINED)
        .forEach(
            it ->
                made.addLeftOutBuilder()
                    .setName(it.offer.getName())
                    .setWhy(now - it.heardAt > silence ? "is silent" : it.whyLeftOut()));
    pool = made.build();
  }

  /** A fast one's share may be more than it can hold, and the others' are then larger. */
  private static void limitToPlaces(Map<String, Member> byUrl) {
    for (int round = 0; round < LEVELLING_ROUNDS; round++) {
      double fill = fill(byUrl.values());
      byUrl.replaceAll(
          (_, it) ->
              fill * it.getCapacity() <= it.getMost()
                  ? it
                  : it.toBuilder().setCapacity((int) Math.ceil(it.getMost() / fill)).build());
    }
  }

  private static double fill(Collection<Member> members) {
    double clients = members.stream().mapToLong(Member::getClients).sum();
    return clients / members.stream().mapToLong(Member::getCapacity).sum();
  }

  private void findSurpluses(List<Known> open, Map<String, Member> byUrl) {
    double level = Math.max(COMFORTABLE, fill(byUrl.values()));
    for (Known known : open) {
      Member member = byUrl.get(known.offer.getBroadcasterUrl());
      double share = 0;
      if (member == null) {
        share = known.isSick() ? 1 : 0;
      } else if (member.getClients() > OVERFULL * level * member.getCapacity()) {
        share = 1 - level * member.getCapacity() / member.getClients();
      }
      int surplus = (int) (share * known.offer.getClients());
      if (surplus > 0) {
        allowed.put(known.offer.getName(), known.offer.getClients() - surplus);
      }
    }
  }

  private static Member member(Known known, Shares shares, long now) {
    int places = Math.max(1, known.offer.getPlaces());
    return Member.newBuilder()
        .setUrl(known.offer.getBroadcasterUrl())
        .setCapacity(Math.clamp(Math.round(shares.capacity(known.health())), 1, 2 * places))
        .setClients(known.offer.getClients())
        .setMost((int) Math.ceil(STEERED_PLACES * places))
        .setAgeMs((int) (now - known.heardAt))
        .setCalm(known.health().getCalm())
        .build();
  }

  /** Those behind one balancer count as one. */
  private static Member sum(Member one, Member other) {
    return one.toBuilder()
        .setCapacity(one.getCapacity() + other.getCapacity())
        .setClients(one.getClients() + other.getClients())
        .setMost(one.getMost() + other.getMost())
        .setAgeMs(Math.max(one.getAgeMs(), other.getAgeMs()))
        .setCalm(one.getCalm() && other.getCalm())
        .build();
  }
}
