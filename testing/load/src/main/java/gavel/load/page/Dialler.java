package gavel.load.page;

import gavel.load.page.Search.Loss;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Network;
import gavel.load.wire.StreamSocket;
import gavel.load.wire.Update;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a page's stream open, as {@code client/dialler.js} and {@code client/scout.js} do. */
final class Dialler {
  private static final int MOST_DIALS = 3;
  private static final long MOVE_MICROS = 2_000_000;
  private static final long HOPELESS_MICROS = 40_000_000;
  private static final long LOSSES_MICROS = 60_000_000;
  private static final long FIRST_SCOUT_MICROS = 4_000_000;
  private static final int SCOUT_DOUBLINGS = 2;
  private static final long UNASKED_SCOUT_MICROS = 120_000_000;
  private static final long BUSY_SCOUT_MICROS = 40_000_000;
  private static final long GRACE_MICROS = 1_000_000;

  /** How soon a page needs a lot that is out of touch. */
  enum Haste {
    STAKE,
    ENDING,
    USUAL,
    BUSY,
    NONE
  }

  private interface Wait {
    long micros(boolean urgent);
  }

  private final Page page;
  private final Pages pages;
  private final Network network;
  private final Browser browser;
  private final int receiveBuffer;
  private final int firstRoute;

  /** Oldest first. */
  private final List<Dial> opening = new ArrayList<>(1);

  /** When searches lately ended. */
  private final List<Long> losses = new ArrayList<>(0);

  private @Nullable Dial inUse;
  private int last = Search.NONE;

  /** It lasts until a server has answered. */
  private @Nullable Search search;

  private boolean searching;
  private boolean hurried;

  /** Timers cannot be cancelled, so only the one with this number dials. */
  private int timer;

  private @Nullable Dial mover;
  private @Nullable Dial scout;
  private List<String> scoutAsks = List.of();
  private int scouts;
  private long scoutWaitsSince = Page.NEVER;
  private double scoutShare;

  Dialler(Page page, Pages pages, Browser browser, int receiveBuffer) {
    this.page = page;
    this.pages = pages;
    this.network = pages.network;
    this.browser = browser;
    this.receiveBuffer = receiveBuffer;
    firstRoute = pages.takeRoutes();
  }

  /** The stream, which may be a silent one that is kept until another opens. */
  @Nullable StreamSocket socket() {
    return inUse == null ? null : inUse.socket;
  }

  boolean isSettled() {
    return inUse != null && !searching;
  }

  /** Makes the keys now for its next two dials, which are to the next server and to its own. */
  void prepareHellos() {
    List<Integer> servers = browser.streamServers();
    int next = servers.get((servers.indexOf(last) + 1) % servers.size());
    for (int server : List.of(next, last == Search.NONE ? next : last)) {
      network.reactor().handshakes().prepare(pages.streamServers.get(server), firstRoute + server);
    }
  }

  /** Dials as a page does that has just been loaded, beginning with any server that it had. */
  void begin() {
    Search first = new Search(network, browser, Search.NONE, Loss.CLOSED, 0);
    if (last != Search.NONE) {
      first.beginAt(last);
    }
    search = first;
    dial(first);
  }

  /** Looks for another server, and keeps the stream until one opens. */
  void search(Loss how) {
    if (searching) {
      return;
    }
    Search unanswered = search;
    losses.removeIf(at -> now() - at >= LOSSES_MICROS);
    Search next =
        unanswered == null ? new Search(network, browser, last, how, losses.size()) : unanswered;
    search = next;
    dialAfter(next, unanswered == null ? next::firstWait : urgent -> next.refused(last, urgent));
  }

  /** Called often. Cuts a watcher's wait short once the page has become urgent. */
  void hurry() {
    if (search != null && searching && !hurried && page.isUrgent()) {
      dialAfter(search, search::firstWait);
    }
  }

  private void dial(Search by) {
    boolean isHopeless = !opening.isEmpty() && now() - opening.getFirst().since >= HOPELESS_MICROS;
    if (isHopeless || isFull()) {
      Dial given = isHopeless ? opening.removeFirst() : opening.removeLast();
      hangUp(given);
      by.gaveUp(given.gateway);
    }
    int server = by.next(waiting(), page.isUrgent());
    if (server != Search.NONE) {
      opening.add(new Dial(server));
    }
    dialAfter(by, urgent -> by.hedgeWait(waiting(), urgent, isFull()));
  }

  private List<Integer> waiting() {
    return opening.stream().map(each -> each.gateway).toList();
  }

  private boolean isFull() {
    return opening.size() >= Math.min(browser.streamServers().size(), MOST_DIALS);
  }

  private void dialAfter(Search by, Wait wait) {
    searching = true;
    hurried = page.isUrgent();
    int number = ++timer;
    Runnable again =
        () -> {
          if (timer == number) {
            dial(by);
          }
        };
    network.reactor().at(now() + wait.micros(hurried), again);
  }

  private long now() {
    return network.reactor().now();
  }

  /** Changes to a broadcaster that has more room, if the run was given it and it opens soon. */
  void move(int broadcaster) {
    if (broadcaster >= 0) {
      hangUp(mover);
      Dial dial = new Dial(broadcaster);
      mover = dial;
      network.reactor().at(now() + MOVE_MICROS, dial::stopMoving);
    }
  }

  /** Leaves the stream open and unread for good. */
  void abandon() {
    if (inUse != null) {
      Dial gone = inUse;
      keep(gone);
      gone.socket.setReading(false);
      inUse = null;
    }
  }

  /** A server has answered a ping, so the next search starts with short waits. */
  void succeeded() {
    if (searching) {
      return;
    }
    if (search != null && search.followsLoss()) {
      losses.add(now());
    }
    search = null;
  }

  /** Reads whatever has arrived on the stream. */
  void poll() {
    if (inUse != null) {
      inUse.socket.serve();
    }
  }

  /** Called often while a lot is stale. Asks another server for it, and moves if that has it. */
  void scout(int lot, Haste haste) {
    if (scout != null && scout.found != null) {
      scout.handOver(haste == Haste.STAKE);
      return;
    }
    if (scoutWaitsSince == Page.NEVER) {
      scoutWaitsSince = now();
      scoutShare = network.random().nextDouble(0.5, 1);
    }
    if (now() - scoutWaitsSince >= scoutShare * scoutCeiling(haste)) {
      scoutWaitsSince = Page.NEVER;
      hangUp(scout);
      List<Integer> others = browser.othersThan(last);
      scout = new Dial(others.isEmpty() ? last : others.get(scouts % others.size()));
      scouts++;
      scoutAsks = page.scoutAsks(lot);
    }
  }

  private long scoutCeiling(Haste haste) {
    if (haste == Haste.NONE) {
      return UNASKED_SCOUT_MICROS;
    }
    if (haste == Haste.BUSY) {
      return BUSY_SCOUT_MICROS;
    }
    long ceiling = FIRST_SCOUT_MICROS << Math.min(scouts, SCOUT_DOUBLINGS);
    return haste != Haste.USUAL && scouts == 0 ? ceiling / 2 : ceiling;
  }

  void stopScouting() {
    hangUp(scout);
    scout = null;
    scoutWaitsSince = Page.NEVER;
    scouts = 0;
  }

  /** Closes every other socket, and stops looking for one. */
  private void keep(Dial kept) {
    Dial before = inUse;
    inUse = kept;
    hangUp(before);
    hangUp(mover);
    mover = null;
    opening.forEach(this::hangUp);
    opening.clear();
    stopScouting();
    searching = false;
    timer++;
  }

  private void hangUp(@Nullable Dial dial) {
    if (dial != null && !dial.equals(inUse)) {
      dial.socket.close();
    }
  }

  private final class Dial implements StreamSocket.Listener {
    final int gateway;
    final long since = now();
    final StreamSocket socket;

    /** A scout's latest state, and when it had the first. */
    @Nullable Message found;

    long foundAt;

    Dial(int gateway) {
      this.gateway = gateway;
      pages.countDial(gateway);
      socket =
          StreamSocket.open(
              network.reactor(),
              pages.streamServers.get(gateway),
              firstRoute + gateway,
              browser.streamHeaders(),
              receiveBuffer,
              this);
    }

    void stopMoving() {
      if (equals(mover)) {
        mover = null;
        socket.close();
      }
    }

    void handOver(boolean atOnce) {
      Message state = found;
      if (state != null && (atOnce || now() - foundAt >= GRACE_MICROS)) {
        adopt();
        page.keepBase(state);
      }
    }

    private void adopt() {
      boolean scouted = equals(scout);
      keep(this);
      last = gateway;
      page.opened(gateway, scouted);
    }

    @Override
    public void opened() {
      pages.countOpening();
      if (equals(scout)) {
        scoutAsks.forEach(socket::send);
      } else if (!equals(mover)) {
        adopt();
      } else if (inUse != null && page.mayMove()) {
        browser.putFirst(gateway);
        adopt();
      } else {
        stopMoving();
      }
    }

    @Override
    public void message(byte[] data, int from, int to) {
      Message message = network.messages().read(data, from, to);
      if (!equals(scout)) {
        heard();
        page.receive(message);
      } else if (message.state() != null) {
        foundAt = found == null ? now() : foundAt;
        found = message;
        handOver(page.isUrgent());
      }
    }

    @Override
    public void update(Update update) {
      if (!equals(scout)) {
        heard();
        page.receive(update);
      }
    }

    private void heard() {
      page.heard();
      if (searching && !page.isLeaving()) {
        keep(this);
        page.resume();
      }
    }

    @Override
    public void refused() {
      pages.countRefusal();
    }

    @Override
    public void lost() {
      found = null;
      Search by = search;
      if (equals(inUse)) {
        inUse = null;
        search(Loss.CLOSED);
        page.lost();
      } else if (opening.remove(this) && by != null) {
        dialAfter(by, urgent -> by.refused(gateway, urgent));
      }
    }
  }
}
