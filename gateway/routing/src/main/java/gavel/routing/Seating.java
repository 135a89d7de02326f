package gavel.routing;

import gavel.ports.Deadlines;
import gavel.protocol.directory.BroadcasterPool;
import gavel.protocol.directory.BroadcasterPool.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a broadcaster for each page, by consistent hashing with bounded loads: a sale has its own
 * order of the pool, and a page goes to the first that has room. So a sale stays on few.
 *
 * <p>The pool's figures are seconds old. A lane therefore counts whom it has sent since, and takes
 * every other lane to have sent as many. It so uses only its own share of any room, and no crowd
 * can herd. See journal/steering-to-broadcasters.md.
 */
public final class Seating {
  /** A broadcaster is filled this far before a sale takes another. Its lap then takes 50 ms. */
  private static final double LIGHT = 0.25;

  /** In a fuller pool, none is filled beyond this many times the mean. */
  private static final double ABOVE_MEAN = 1.015;

  /** A small sale may go so far beyond that, to stay in one place. */
  private static final double SLACK = 1.07;

  /** A sale is small until it has had this many arrivals in about {@link #STAY_MILLIS}. */
  private static final int SMALL = 4_000;

  /**
   * A sale's first pages hold its keenest bidders, whose bids one broadcaster could not carry. So a
   * small sale deals them in hands of this many.
   */
  private static final int HAND = 250;

  private static final int MOST_HANDS = 8;

  private static final double STAY_MILLIS = 600_000;

  /** A broadcaster admits its capacity in this many seconds, with time to spare. */
  private static final double SECONDS_TO_FILL = 16;

  /** When the rest cannot take a crowd fast enough, a full one is this much less likely. */
  private static final double RELUCTANCE = 3;

  /** A page skips a few after a dead one, and should still not come to a gateway. */
  private static final int SPARES = 5;

  /** A sale's spares are about so many of the next in its order, so that they share a crowd. */
  private static final double SPARES_SPREAD = 4;

  /**
   * A large sale's spares are drawn evenly from at least about so many. Its early pages would
   * otherwise all name the few that carried it then, and swamp those when a zone dies.
   */
  private static final double CROWDS_SPARES = 40;

  /** How far back it counts. No pool in use is older, while the directory has an owner. */
  private static final int SECONDS = 32;

  /** A page that was sent so long before a count may have come after it. */
  private static final long DIAL_MILLIS = Deadlines.OFFER / 2;

  private static final int MAX_SALES = 4096;

  private static final class Choice {
    final long hash;
    final int[] sentBySecond = new int[SECONDS];
    Member member;

    /** Sent by this lane, and not among the member's clients. */
    double coming;

    /** From 0 to 1. A lane whose share is half a page sends one or none, so that all add up. */
    double rounding;

    Choice(Member member) {
      this.member = member;
      hash = mix(member.getUrl().hashCode());
    }
  }

  private static final class Sale {
    final long hash;

    /** The lowest score of a broadcaster to which this lane has sent it. */
    double reach = 1;

    double arrivals;
    long cameAt;

    Sale(String id) {
      hash = mix(~(long) id.hashCode());
    }

    /** From 0 to 1. The sale's order is that of falling scores. */
    double score(Choice choice) {
      return (mix(hash ^ choice.hash) >>> 11) * 0x1p-53;
    }
  }

  private record Spare(String url, double rank) {}

  private final int lanes;
  private final SplittableRandom random;
  private final SequencedMap<String, Sale> sales = new LinkedHashMap<>();
  private BroadcasterPool pool = BroadcasterPool.getDefaultInstance();
  private List<Choice> choices = List.of();
  private long second;

  /** For one of a process's {@code lanes}, which all hand out places. */
  public Seating(int lanes, long seed) {
    this.lanes = lanes;
    random = new SplittableRandom(seed);
  }

  /** Takes a pool, with the {@code again_ms} that came with it. */
  public void take(BroadcasterPool fresh, long lifeLeft, long now) {
    if (fresh.getMadeAt() == pool.getMadeAt()) {
      return;
    }
    advance(now);
    pool = fresh;
    long madeAt = now - Math.max(0, fresh.getLifeMs() - lifeLeft);
    Map<String, Choice> known = new HashMap<>();
    choices.forEach(choice -> known.put(choice.member.getUrl(), choice));
    choices = new ArrayList<>();
    for (Member member : fresh.getMembersList()) {
      Choice choice = known.computeIfAbsent(member.getUrl(), _ -> new Choice(member));
      choice.member = member;
      choice.coming = sentSince(choice, madeAt - member.getAgeMs() - DIAL_MILLIS, now);
      choice.rounding = random.nextDouble();
      choices.add(choice);
    }
  }

  /** The broadcasters that a new page should try, in order. It is counted as going to the first. */
  public List<String> lineUp(String id, long now) {
    if (choices.isEmpty()) {
      return List.of();
    }
    advance(now);
    double peers = (double) lanes * Math.max(1, pool.getGateways());
    Sale sale = sale(id);
    sale.arrivals *= sale.arrivals == 0 ? 0 : Math.exp((sale.cameAt - now) / STAY_MILLIS);
    double before = sale.arrivals++ * peers;
    sale.cameAt = now;
    double level = level(peers);
    Choice first =
        before < SMALL
            ? inTurn(sale, (int) before / HAND % MOST_HANDS, SLACK * level, peers, now)
            : firstWithRoom(sale, null, level, peers, now, null);
    if (first == null) {
      first = leastBusy(level, peers, now);
    }
    send(sale, first);
    double reach =
        before < SMALL ? sale.reach : Math.min(sale.reach, 1 - CROWDS_SPARES / choices.size());
    return withSpares(sale, first, reach, peers);
  }

  /** Where a page should go that is to leave {@code own}, if any calm broadcaster has room. */
  public @Nullable String destination(String id, String own, long now) {
    advance(now);
    double peers = (double) lanes * Math.max(1, pool.getMovers());
    Sale sale = sale(id);
    Choice first = firstWithRoom(sale, null, level(peers), peers, now, own);
    if (first == null) {
      return null;
    }
    send(sale, first);
    return first.member.getUrl();
  }

  /** Passes over so many of those that have room, and goes round again if they are fewer. */
  private @Nullable Choice inTurn(Sale sale, int turn, double level, double peers, long now) {
    Choice choice = null;
    for (int i = 0; i <= turn; i++) {
      Choice next = firstWithRoom(sale, choice, level, peers, now, null);
      choice = next == null ? firstWithRoom(sale, null, level, peers, now, null) : next;
    }
    return choice;
  }

  private @Nullable Choice firstWithRoom(
      Sale sale,
      @Nullable Choice after,
      double level,
      double peers,
      long now,
      @Nullable String leaving) {
    Choice first = null;
    double best = -1;
    double bound = after == null ? 1 : sale.score(after);
    for (Choice choice : choices) {
      double score = sale.score(choice);
      Member member = choice.member;
      if (score > best
          && score < bound
          && expected(choice, peers) + peers * choice.rounding < level * member.getCapacity()
          && hasPlaces(choice, peers)
          && busyness(choice, peers, now) < 1
          && (leaving == null || (member.getCalm() && !member.getUrl().equals(leaving)))) {
        first = choice;
        best = score;
      }
    }
    return first;
  }

  private Choice leastBusy(double level, double peers, long now) {
    Choice least = choices.getFirst();
    double lowest = Double.MAX_VALUE;
    for (Choice choice : choices) {
      double expected = expected(choice, peers);
      double cost = busyness(choice, peers, now);
      if (!hasPlaces(choice, peers)) {
        cost += 1e9;
      } else if (expected >= level * choice.member.getCapacity()) {
        cost *= RELUCTANCE;
      }
      if (cost < lowest) {
        least = choice;
        lowest = cost;
      }
    }
    return least;
  }

  /** Those that carry the sale come in a random order, and then the next in the sale's own. */
  private List<String> withSpares(Sale sale, Choice first, double reach, double peers) {
    var spares = new PriorityQueue<>(Comparator.comparingDouble(Spare::rank));
    for (Choice choice : choices) {
      double rank =
          Math.min(sale.score(choice), reach)
              + random.nextDouble() * SPARES_SPREAD / choices.size()
              - (hasPlaces(choice, peers) ? 0 : 1);
      if (!choice.equals(first) && (spares.size() < SPARES || rank > spares.element().rank)) {
        spares.add(new Spare(choice.member.getUrl(), rank));
        if (spares.size() > SPARES) {
          spares.remove();
        }
      }
    }
    List<String> lineUp = new ArrayList<>();
    while (!spares.isEmpty()) {
      lineUp.addFirst(spares.remove().url);
    }
    lineUp.addFirst(first.member.getUrl());
    return lineUp;
  }

  private void send(Sale sale, Choice choice) {
    sale.reach = Math.min(sale.reach, sale.score(choice));
    choice.coming++;
    choice.sentBySecond[Math.floorMod(second, SECONDS)]++;
  }

  private double level(double peers) {
    double clients = 0;
    double capacity = 0;
    for (Choice choice : choices) {
      clients += expected(choice, peers);
      capacity += choice.member.getCapacity();
    }
    return Math.max(LIGHT, ABOVE_MEAN * clients / Math.max(1, capacity));
  }

  private static double expected(Choice choice, double peers) {
    return choice.member.getClients() + peers * choice.coming;
  }

  /** Every other lane may be about to send one too. */
  private static boolean hasPlaces(Choice choice, double peers) {
    return expected(choice, peers) + peers <= choice.member.getMost();
  }

  /** Its arrivals in the last second, as a share of what it admits with time to spare. */
  private double busyness(Choice choice, double peers, long now) {
    double sent = sentSince(choice, now - 1000, now) + choice.rounding;
    return peers * sent * SECONDS_TO_FILL / choice.member.getCapacity();
  }

  /** Those of one second are taken to be spread evenly over it. */
  private double sentSince(Choice choice, long since, long now) {
    double sent = 0;
    for (long at = second; at > second - SECONDS && (at + 1) * 1000 > since; at--) {
      long end = Math.min(now + 1, (at + 1) * 1000);
      double part = (double) (end - Math.max(since, at * 1000)) / (end - at * 1000);
      sent += part * choice.sentBySecond[Math.floorMod(at, SECONDS)];
    }
    return sent;
  }

  private void advance(long now) {
    long present = Math.floorDiv(now, 1000);
    if (Math.abs(present - second) >= SECONDS) {
      choices.forEach(choice -> Arrays.fill(choice.sentBySecond, 0));
      second = present;
    }
    while (second < present) {
      int slot = Math.floorMod(++second, SECONDS);
      choices.forEach(choice -> choice.sentBySecond[slot] = 0);
    }
  }

  private Sale sale(String id) {
    Sale sale = sales.computeIfAbsent(id, Sale::new);
    sales.putLast(id, sale);
    if (sales.size() > MAX_SALES) {
      sales.pollFirstEntry();
    }
    return sale;
  }

  /** Scatters bits. */
  private static long mix(long value) {
    return new SplittableRandom(value).nextLong();
  }
}
