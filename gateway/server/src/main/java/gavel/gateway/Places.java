package gavel.gateway;

import gavel.gateway.auth.Caller;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's room for connections, shared by its lanes. Anyone may take a free place. When none is
 * left, whoever holds most gives their oldest up to a client who holds fewer. Their newest may be
 * about to show a token.
 */
public final class Places {
  /** A person's first places count for nothing, so that they outrank any stranger's. */
  static final int ASSURED = 16;

  private final Map<Client, Holder> holders = new HashMap<>();
  private final TreeSet<Holder> greediestLast =
      new TreeSet<>(Comparator.comparingInt(Holder::excess).thenComparingLong(it -> it.serial));
  private int free;
  private long serials;

  Places(int limit) {
    free = limit;
  }

  /** {@code close} may be run by any lane, if the place has to be given up. */
  synchronized Place enter(Client client, Runnable close) {
    var place = new Place(close);
    if (free > 0) {
      place.take(client);
    }
    return place;
  }

  private static int excess(Client client, int held) {
    return client instanceof Client.Person ? held - ASSURED : held;
  }

  private static final class Holder {
    final Client client;
    final long serial;
    final SequencedSet<Place> places = new LinkedHashSet<>();

    Holder(Client client, long serial) {
      this.client = client;
      this.serial = serial;
    }

    int excess() {
      return Places.excess(client, places.size());
    }
  }

  /** One connection's place, which it may not have got. */
  public final class Place {
    private final Runnable close;
    private volatile @Nullable Holder holder;
    private boolean left;

    private Place(Runnable close) {
      this.close = close;
    }

    boolean isHeld() {
      return holder != null;
    }

    /** Whether it is held, and is known to be a person's. */
    boolean isPersonal() {
      Holder now = holder;
      return now != null && now.client instanceof Client.Person;
    }

    public void signedIn(Caller caller) {
      countAgainst(Client.of(caller));
    }

    /** Notes whose a place is, if it is held. */
    void countAgainst(Client client) {
      Holder now = holder;
      if (now == null || now.client.equals(client)) {
        return;
      }
      synchronized (Places.this) {
        if (isHeld()) {
          vacate();
          take(client);
        }
      }
    }

    /** Gets a place that it lacks, if one is free or another client must give one up. */
    void claim(Client client) {
      Place ousted;
      synchronized (Places.this) {
        if (isHeld() || left) {
          return;
        }
        ousted = free > 0 ? null : yieldingTo(client);
        if (ousted != null) {
          ousted.leave();
        }
        if (free > 0) {
          take(client);
        }
      }
      if (ousted != null) {
        ousted.close.run();
      }
    }

    /** The loser is left with no fewer than the winner, so it cannot win the place back. */
    private @Nullable Place yieldingTo(Client client) {
      Holder own = holders.get(client);
      int wanted = excess(client, own == null ? 1 : own.places.size() + 1);
      Holder most = greediestLast.isEmpty() ? null : greediestLast.last();
      return most != null && most.excess() > Math.max(0, wanted) ? most.places.getFirst() : null;
    }

    void leave() {
      synchronized (Places.this) {
        left = true;
        vacate();
      }
    }

    private void take(Client client) {
      Holder next = holders.computeIfAbsent(client, _ -> new Holder(client, serials++));
      greediestLast.remove(next);
      next.places.add(this);
      greediestLast.add(next);
      holder = next;
      free--;
    }

    private void vacate() {
      Holder last = holder;
      if (last == null) {
        return;
      }
      greediestLast.remove(last);
      last.places.remove(this);
      if (last.places.isEmpty()) {
        holders.remove(last.client);
      } else {
        greediestLast.add(last);
      }
      holder = null;
      free++;
    }
  }
}
