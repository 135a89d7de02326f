package gavel.load.page;

import gavel.load.wire.Network;
import java.util.ArrayList;
import java.util.List;

/**
 * Says where and when a page dials after one loss of its stream. It follows {@code
 * client/search.js} line by line, which has the reasons. Times are in microseconds.
 */
final class Search {
  /** As a server: none. */
  static final int NONE = -1;

  private static final long CROWD_SPREAD = 1_500_000;
  private static final long HEAD_START = 500_000;
  private static final long QUEUE = 2_000_000;
  private static final long OVERLOAD = 1_000_000;
  private static final int CROWD_FACTOR = 3;
  private static final long RETURN = 15_000_000;
  private static final long[] REFUSED = {2_000_000, 200_000, 700_000, 700_000, 3_000_000};
  private static final long LAST_RESORT = 10_000_000;
  private static final int NEAR = 4;
  private static final int SPARES = 5;
  private static final long FIRST_BACKOFF = 200_000;
  private static final long LONGEST_BACKOFF = 5_000_000;
  private static final int URGENT_DOUBLINGS = 4;

  /** How the stream was lost. */
  enum Loss {
    CLOSED,
    SILENT,
    SENT_AWAY
  }

  private final Network network;
  private final List<Integer> addresses;
  private final List<Integer> broadcasters;
  private final int from;
  private final Loss how;
  private final int earlier;
  private final boolean inCrowd;
  private final List<Integer> failed = new ArrayList<>();
  private int dials;
  private int givenUp;
  private int refusals;
  private int ownRefusedAt = -1;
  private int turn;
  private long gatewayAt;

  Search(Network network, Browser browser, int from, Loss how, int earlier) {
    this.network = network;
    this.from = from;
    this.how = how;
    this.earlier = earlier;
    addresses = browser.streamServers();
    broadcasters = browser.broadcasters();
    inCrowd = broadcasters.contains(from);
    turn = addresses.indexOf(from) + 1;
    gatewayAt = lastResortAt();
  }

  /** Has the first dial go to this server. */
  void beginAt(int server) {
    turn = addresses.indexOf(server);
  }

  boolean followsLoss() {
    return from != NONE;
  }

  long firstWait(boolean urgent) {
    if (urgent) {
      return backoff(1);
    }
    if (how != Loss.SILENT) {
      return inCrowd ? upTo(CROWD_SPREAD) : backoff(1);
    }
    return earlier > 0 ? upToTwice(OVERLOAD * (inCrowd ? CROWD_FACTOR : 1) * earlier) : backoff(1);
  }

  /** Where to dial now, or {@link #NONE}. */
  int next(List<Integer> waiting, boolean urgent) {
    boolean sparesGateways = inCrowd && !urgent && network.reactor().now() < gatewayAt;
    List<Integer> allowed = sparesGateways ? broadcasters : addresses;
    List<Integer> free = new ArrayList<>(allowed);
    free.removeAll(waiting);
    if (how == Loss.CLOSED && !urgent && free.contains(from)) {
      boolean goesBack = isTurnOfOwn(allowed.size() - 1, !waiting.isEmpty()) || free.size() == 1;
      free.removeIf(server -> (server == from) != goesBack);
    }
    if (free.isEmpty()) {
      return NONE;
    }
    dials++;
    if (free.equals(List.of(from))) {
      return from;
    }
    if (failed.containsAll(free)) {
      failed.clear();
    }
    free.removeAll(failed);
    int server;
    do {
      server = addresses.get(turn++ % addresses.size());
    } while (!free.contains(server));
    if (!broadcasters.contains(server)) {
      gatewayAt = lastResortAt();
    }
    return server;
  }

  long hedgeWait(List<Integer> waiting, boolean urgent, boolean isFull) {
    boolean isAlive = how == Loss.CLOSED && (refusals > 0 || addresses.size() > 1);
    if (!urgent && isAlive && waiting.contains(from)) {
      return RETURN + upTo(RETURN / 2);
    }
    boolean mayBeFrozen = urgent || from == NONE || (how == Loss.SILENT && earlier == 0);
    int factor = inCrowd && !urgent ? CROWD_FACTOR : 1;
    if (mayBeFrozen && !isFull) {
      return upToTwice(HEAD_START * factor);
    }
    long first = mayBeFrozen ? QUEUE : QUEUE * factor * Math.max(1, waiting.size());
    return upToTwice(Math.min(RETURN, first << Math.min(givenUp, 8)));
  }

  void gaveUp(int server) {
    givenUp++;
    failed.add(server);
  }

  /** Returns the wait before the next dial. */
  long refused(int server, boolean urgent) {
    failed.add(server);
    turn += (int) upTo(Math.min(addresses.size() - 1, NEAR));
    if (server == from) {
      ownRefusedAt = dials;
    }
    int before = refusals++;
    if (urgent) {
      return backoff(Math.min(before + 2, URGENT_DOUBLINGS));
    }
    return inCrowd ? upToTwice(REFUSED[Math.min(before, REFUSED.length - 1)]) : backoff(before + 2);
  }

  private boolean isTurnOfOwn(int others, boolean isHedge) {
    if (dials == 1 || (isHedge && ownRefusedAt < dials)) {
      return true;
    }
    int beyond = dials - Math.min(others, SPARES);
    return !isHedge && beyond > 0 && beyond % 4 != 0;
  }

  private long lastResortAt() {
    return network.reactor().now() + upToTwice(LAST_RESORT * broadcasters.size());
  }

  private long backoff(int failures) {
    return upTo(Math.min(LONGEST_BACKOFF, FIRST_BACKOFF << Math.min(failures - 1, 8)));
  }

  private long upToTwice(long least) {
    return least + upTo(least);
  }

  private long upTo(long most) {
    return (long) (network.random().nextDouble() * most);
  }
}
