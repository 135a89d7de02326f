package gavel.gateway.admission;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Who holds a gateway's {@link Places}, and who must give one up when none is free. Anyone may be
 * able to make accounts in a house, so a token wins a place from a stranger, but between people it
 * is houses and receipts that count. Used under the lock of its places.
 */
final class Holders {
  /** A page has a stream, and perhaps a request. */
  private static final int PAGES_PLACES = 2;

  static final class Holder {
    final Client client;
    final long serial;
    final SequencedSet<Places.Place> places = new LinkedHashSet<>();

    // For any thread.
    volatile int count;
    volatile boolean isEstablished;

    Holder(Client client, long serial) {
      this.client = client;
      this.serial = serial;
    }

    int excess() {
      return Holders.excess(client, count);
    }

    // Each arrival makes about 80 comparisons, and the quick compiler inlines no chain of them.

    int compareGreed(Holder other) {
      int byExcess = Integer.compare(excess(), other.excess());
      return byExcess != 0 ? byExcess : Long.compare(serial, other.serial);
    }

    int compareReadiness(Holder other) {
      if (isEstablished != other.isEstablished) {
        return isEstablished ? -1 : 1;
      }
      return count != other.count ? count - other.count : Long.compare(serial, other.serial);
    }
  }

  private static final class House {
    final TreeSet<Holder> firstToYieldLast = new TreeSet<>(Holder::compareReadiness);
    int places;
  }

  private final Map<Client, Holder> byClient = new HashMap<>();
  private final Map<String, House> houses = new HashMap<>();
  private final TreeSet<Holder> greediestLast = new TreeSet<>(Holder::compareGreed);

  /** Those who have had receipts, the latest last. It outlasts their connections. */
  private final SequencedSet<Client> bidders = new LinkedHashSet<>();

  private final int rememberedBidders;
  private long serials;

  Holders(int rememberedBidders) {
    this.rememberedBidders = rememberedBidders;
  }

  int count(Client client) {
    Holder holder = byClient.get(client);
    return holder == null ? 0 : holder.count;
  }

  Holder add(Client client, Places.Place place) {
    Holder holder = byClient.computeIfAbsent(client, _ -> new Holder(client, serials++));
    change(holder, () -> holder.places.add(place));
    return holder;
  }

  void remove(Holder holder, Places.Place place) {
    change(holder, () -> holder.places.remove(place));
  }

  void hadReceipt(Holder holder) {
    change(holder, () -> bidders.addLast(holder.client));
    if (bidders.size() > rememberedBidders) {
      bidders.removeFirst();
    }
  }

  /** In each case the loser cannot win the place back. */
  @Nullable Holder yieldingTo(Client client) {
    int wanted = count(client) + 1;
    Holder most = greediestLast.isEmpty() ? null : greediestLast.last();
    if (most != null && most.excess() > Math.max(0, excess(client, wanted))) {
      return most;
    }
    if (!(client instanceof Client.Person person) || wanted > Places.ASSURED || houses.isEmpty()) {
      return null;
    }
    House own = houses.get(person.house());
    House fullest = Collections.max(houses.values(), Comparator.comparingInt(it -> it.places));
    if (fullest.places > (own == null ? 0 : own.places) + 1) {
      return fullest.firstToYieldLast.last();
    }
    Holder fellow = own == null ? null : own.firstToYieldLast.last();
    if (fellow == null || fellow.isEstablished) {
      return null;
    }
    boolean outranks = person.staff() || (bidders.contains(client) && wanted <= PAGES_PLACES);
    return outranks || fellow.count > Math.max(PAGES_PLACES, wanted) ? fellow : null;
  }

  private static int excess(Client client, int held) {
    return client instanceof Client.Person ? held - Places.ASSURED : held;
  }

  /** A sorted set must not hold it while its order changes. */
  private void change(Holder holder, Runnable change) {
    int before = holder.count;
    greediestLast.remove(holder);
    change.run();
    if (holder.client instanceof Client.Person person) {
      reorder(holder, person, holder.places.size() - before);
    }
    holder.count = holder.places.size();
    if (holder.count > 0) {
      greediestLast.add(holder);
    } else {
      byClient.remove(holder.client);
    }
  }

  private void reorder(Holder holder, Client.Person person, int more) {
    House house = houses.computeIfAbsent(person.house(), _ -> new House());
    house.firstToYieldLast.remove(holder);
    holder.count = holder.places.size();
    holder.isEstablished |= person.staff() || bidders.contains(person);
    house.places += more;
    if (holder.count > 0) {
      house.firstToYieldLast.add(holder);
    } else if (house.places == 0) {
      houses.remove(person.house());
    }
  }
}
