package gavel.gateway.admission;

import gavel.gateway.admission.Holders.Holder;
import gavel.gateway.auth.Caller;
import gavel.gateway.json.Problem;
import gavel.routing.Share;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's room for connections, shared by its lanes. Anyone may take a free place. When none is
 * left, a stream that missed a {@link RollCall} gives its place up. Failing that, one of the {@link
 * Holders} may give their oldest up. Their newest may be about to show a token.
 *
 * <p>A stream that gets no place is served as a guest until the end of the next roll call.
 * Meanwhile it may sign in, and so outrank a stranger.
 */
public final class Places {
  /** A person's first places count for nothing, so that they outrank any stranger's. */
  static final int ASSURED = 16;

  /** A bidder's further streams are refused, and further HTTP connections serve one request. */
  public static final int MOST_A_BIDDER = 256;

  private static final int FEWEST_GUESTS = 8;

  /** Once a roll call has left guests without a place, there is one for so many places. */
  private static final int PLACES_A_GUEST = 64;

  private final Holders holders;
  private final Set<Place> unanswered = new HashSet<>();
  private final SequencedSet<Place> absent = new LinkedHashSet<>();

  /** As whom each would take a place. The one that came first is first. */
  private final Map<Place, Client> guests = new LinkedHashMap<>();

  private final int limit;
  private volatile Runnable onFull = () -> {};

  /** The guests who were there when the roll call began. */
  private List<Place> due = List.of();

  private volatile boolean trulyFull;
  private int free;

  public Places(int limit) {
    this.limit = limit;
    free = limit;
    holders = new Holders(limit);
  }

  /** Sets what runs, on any lane, when a client finds no place. */
  public void onFull(Runnable task) {
    onFull = task;
  }

  synchronized void beginRollCall() {
    due = List.copyOf(guests.keySet());
  }

  /**
   * Gives the guests the places of the absent, and closes those who have had their chance. Returns
   * whether any stream was absent.
   */
  boolean endRollCall() {
    boolean anyAbsent;
    List<Place> closing = new ArrayList<>();
    synchronized (this) {
      anyAbsent = absent.addAll(unanswered);
      unanswered.clear();
      new LinkedHashMap<>(guests).forEach((guest, client) -> guest.seat(client, closing));
      List<Place> unseated = due.stream().filter(guests::containsKey).toList();
      unseated.forEach(Place::leave);
      closing.addAll(unseated);
      trulyFull = !unseated.isEmpty();
      due = List.of();
    }
    closing.forEach(place -> place.close.run());
    return anyAbsent;
  }

  /** Whether the last roll call left guests without a place. */
  public boolean isTrulyFull() {
    return trulyFull;
  }

  synchronized void noLongerFull() {
    trulyFull = false;
  }

  /** {@code close} may be run by any lane, if the place has to be given up. */
  public synchronized Place enter(Client client, Runnable close) {
    var place = new Place(close);
    if (free > 0) {
      place.take(client);
    }
    return place;
  }

  private static Problem tooMany() {
    String why = "a bidder may have " + MOST_A_BIDDER + " connections to a gateway; close some";
    return new Problem(429, "rate_limited", why);
  }

  private static boolean isBidder(Client client) {
    return client instanceof Client.Person person && !person.staff();
  }

  /** One connection's place, which it may not have got. */
  public final class Place {
    public final Binding binding = new Binding();

    /** How many of its answers are {@link Refusals} that have been put off. Only for its lane. */
    public int refusalsPutOff;

    private final Runnable close;
    private volatile @Nullable Holder holder;
    private volatile boolean doubted;
    private boolean left;

    /**
     * Whom its stream last signed in as. A renewal is never refused for their other connections.
     */
    private @Nullable Client signedInAs;

    private Place(Runnable close) {
      this.close = close;
    }

    public boolean isHeld() {
      return holder != null;
    }

    /** Whom it counts against. All that are not held count as one. */
    public Object sender() {
      Holder now = holder;
      return now == null ? Places.this : now.client;
    }

    /** Whether it is held, and is known to be a person's. */
    public boolean isPersonal() {
      Holder now = holder;
      return now != null && now.client instanceof Client.Person;
    }

    /** Whose memory it takes. Unlike its turns, that is its holder's even behind a proxy. */
    public Share share() {
      Holder now = holder;
      return now != null && now.client instanceof Client.Person person
          ? new Share(person.house(), now.isEstablished)
          : binding.share();
    }

    /** Whether it is a bidder's who has more than they may keep. */
    public boolean isSurplus() {
      Holder now = holder;
      return now != null && now.count > MOST_A_BIDDER && isBidder(now.client);
    }

    /** Call for each good token that it brings. */
    public void actsIn(String house) {
      Holder now = holder;
      binding.bind(house, now != null && now.isEstablished);
    }

    /** A receipt binds its bidder, so it sets them apart from accounts that cost nothing. */
    public void hadReceipt() {
      Holder now = holder;
      if (now != null && now.client instanceof Client.Person person) {
        if (!now.isEstablished) {
          establish();
        }
        actsIn(person.house());
      }
    }

    private void establish() {
      synchronized (Places.this) {
        Holder now = holder;
        if (now != null) {
          holders.hadReceipt(now);
        }
      }
    }

    /** Call before a handshake is answered. Throws a {@link Problem} if it may not be a stream. */
    public void requireRoomForStream() {
      if (isSurplus()) {
        throw tooMany();
      }
    }

    /** Call when its stream signs in. Throws a {@link Problem} if it may not. */
    public void signedIn(Caller caller) {
      binding.require(caller.house());
      Client client = Client.of(caller);
      synchronized (Places.this) {
        int others = holders.count(client) - (sender().equals(client) ? 1 : 0);
        if (others >= MOST_A_BIDDER && isBidder(client) && !client.equals(signedInAs)) {
          throw tooMany();
        }
      }
      signedInAs = client;
      countAgainst(client);
      if (!isHeld()) {
        synchronized (Places.this) {
          guests.replace(this, client);
        }
        claim(client);
      }
      actsIn(caller.house());
    }

    /** Its stream is being pinged in a roll call. */
    public void asked() {
      synchronized (Places.this) {
        if (isHeld()) {
          doubted = true;
          unanswered.add(this);
        }
      }
    }

    /** Its stream has sent something. */
    public void heard() {
      if (doubted) {
        synchronized (Places.this) {
          doubted = false;
          unanswered.remove(this);
          absent.remove(this);
        }
      }
    }

    /** Asked by a stream that has no place. False if there are too many guests already. */
    public boolean becomeGuest(Client client) {
      synchronized (Places.this) {
        if (guests.size() >= Math.max(FEWEST_GUESTS, trulyFull ? limit / PLACES_A_GUEST : limit)) {
          return false;
        }
        guests.put(this, client);
      }
      onFull.run();
      return true;
    }

    /** Notes whose a place is, if it is held. */
    public void countAgainst(Client client) {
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
    public void claim(Client client) {
      List<Place> ousted = new ArrayList<>(1);
      synchronized (Places.this) {
        seat(client, ousted);
      }
      ousted.forEach(place -> place.close.run());
      if (!isHeld()) {
        onFull.run();
      }
    }

    private void seat(Client client, List<Place> ousted) {
      if (isHeld() || left) {
        return;
      }
      Place yielding = free > 0 ? null : absent.isEmpty() ? yieldingTo(client) : absent.getFirst();
      if (yielding != null) {
        yielding.leave();
        ousted.add(yielding);
      }
      if (free > 0) {
        guests.remove(this);
        take(client);
      }
    }

    private @Nullable Place yieldingTo(Client client) {
      Holder loser = holders.yieldingTo(client);
      return loser == null ? null : loser.places.getFirst();
    }

    public void leave() {
      synchronized (Places.this) {
        left = true;
        guests.remove(this);
        heard();
        vacate();
      }
    }

    private void take(Client client) {
      holder = holders.add(client, this);
      free--;
    }

    private void vacate() {
      Holder last = holder;
      if (last == null) {
        return;
      }
      holders.remove(last, this);
      holder = null;
      free++;
    }
  }
}
