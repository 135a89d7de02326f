package gavel.load.page;

import gavel.client.LotStream;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Network;
import gavel.load.wire.StreamSocket;
import gavel.load.wire.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps a page's stream open, as {@code client/dialler.js} and {@code client/scout.js} do. */
final class Dialler {
  private static final long HEAD_START_MICROS = LotStream.HEAD_START.toNanos() / 1000;
  private static final long FIRST_BACKOFF_MICROS = 200_000;
  private static final long LONGEST_BACKOFF_MICROS = 5_000_000;
  private static final int MOST_DIALS = 3;
  private static final int NEAR = 4;
  private static final long MOVE_MICROS = 2_000_000;
  private static final long FIRST_SCOUT_MICROS = 4_000_000;
  private static final int SCOUT_DOUBLINGS = 2;

  private final Page page;
  private final Pages pages;
  private final Network network;
  private final Browser browser;
  private final int receiveBuffer;
  private final List<Dial> opening = new ArrayList<>(1);

  /** The gateways that have failed in this search, which wait until the rest have. */
  private final List<Integer> failed = new ArrayList<>();

  private @Nullable Dial inUse;
  private int turn;
  private int failures;
  private int timeouts;
  private boolean searching;

  /** Timers cannot be cancelled, so only the one with this number dials. */
  private int timer;

  private @Nullable Dial mover;
  private @Nullable Dial scout;
  private List<String> scoutAsks = List.of();
  private int scouts;
  private long scoutAt = Page.NEVER;

  Dialler(Page page, Pages pages, Browser browser, int receiveBuffer) {
    this.page = page;
    this.pages = pages;
    this.network = pages.network;
    this.browser = browser;
    this.receiveBuffer = receiveBuffer;
  }

  /** The stream, which may be a silent one that is kept until another opens. */
  @Nullable StreamSocket socket() {
    return inUse == null ? null : inUse.socket;
  }

  boolean isSettled() {
    return inUse != null && !searching;
  }

  /** Dials the next gateway, and goes on to further ones until a stream opens. */
  void dial() {
    if (opening.size() >= Math.min(browser.knownStreams(), MOST_DIALS)) {
      return;
    }
    if (IntStream.range(0, browser.knownStreams()).allMatch(this::isTried)) {
      failed.clear();
    }
    while (isTried(turn)) {
      turn++;
    }
    long wait = patience(timeouts);
    Dial dial = new Dial(browser.streamAt(turn++));
    opening.add(dial);
    network.reactor().at(network.reactor().now() + wait, dial::timeOut);
    dialAfter(HEAD_START_MICROS);
  }

  private boolean isTried(int at) {
    int gateway = browser.streamAt(at);
    return failed.contains(gateway) || opening.stream().anyMatch(each -> each.gateway == gateway);
  }

  /** Looks for another gateway, and keeps the stream until one opens. */
  void search() {
    if (!searching) {
      dialAfter(0);
    }
  }

  /** Changes to a broadcaster that has more room, if the run was given it and it opens soon. */
  void move(int broadcaster) {
    if (broadcaster >= 0) {
      hangUp(mover);
      Dial dial = new Dial(broadcaster);
      mover = dial;
      network.reactor().at(network.reactor().now() + MOVE_MICROS, dial::stopMoving);
    }
  }

  private void dialAfter(long least) {
    searching = true;
    int number = ++timer;
    Runnable again =
        () -> {
          if (timer == number) {
            failures++;
            dial();
          }
        };
    long most = Math.min(LONGEST_BACKOFF_MICROS, FIRST_BACKOFF_MICROS << Math.min(failures, 30));
    network.reactor().at(network.reactor().now() + least + network.random().nextLong(most), again);
  }

  /** Leaves the stream open and unread for good. The next dial is to the same gateway. */
  void abandon() {
    if (inUse != null) {
      Dial gone = inUse;
      keep(gone);
      gone.socket.setReading(false);
      turn = browser.streamTurnOf(gone.gateway);
      inUse = null;
    }
  }

  /** A gateway has answered a ping, so the next search starts with short waits. */
  void resetBackoff() {
    failures = 0;
    timeouts = 0;
  }

  /** Reads whatever has arrived on the stream. */
  void poll() {
    if (inUse != null) {
      inUse.socket.serve();
    }
  }

  /** Asked often while a lot is stale. */
  boolean isScoutDue(long now) {
    if (scoutAt == Page.NEVER) {
      scoutAt = now + patience(scouts);
    }
    return now >= scoutAt;
  }

  /** Asks a gateway other than this one for a lot, and moves there if it gives the state. */
  void scout(List<String> messages, int gateway) {
    hangUp(scout);
    int others = Math.max(1, browser.knownStreams() - 1);
    scout = new Dial(browser.streamAt(browser.streamTurnOf(gateway) + 1 + scouts++ % others));
    scoutAsks = messages;
    scoutAt = network.reactor().now() + patience(scouts);
  }

  private long patience(int tries) {
    long most = FIRST_SCOUT_MICROS << Math.min(tries, SCOUT_DOUBLINGS);
    return network.random().nextLong(most / 2, most);
  }

  void stopScouting() {
    hangUp(scout);
    scout = null;
    scoutAt = Page.NEVER;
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
    failed.clear();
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
    final StreamSocket socket;

    Dial(int gateway) {
      this.gateway = gateway;
      pages.countDial();
      socket =
          StreamSocket.open(
              network.reactor(),
              pages.streamServers.get(gateway),
              browser.streamHeaders(),
              receiveBuffer,
              this);
    }

    void timeOut() {
      if (opening.remove(this)) {
        timeouts++;
        failed.add(gateway);
        socket.close();
        dialAfter(0);
      }
    }

    void stopMoving() {
      if (equals(mover)) {
        mover = null;
        socket.close();
      }
    }

    private void adopt() {
      boolean scouted = equals(scout);
      keep(this);
      turn = browser.streamTurnOf(gateway) + 1;
      page.opened(gateway, scouted);
    }

    @Override
    public void opened() {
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
      if (equals(scout)) {
        if (message.state() != null) {
          adopt();
          page.keepBase(message);
        }
        return;
      }
      heard();
      page.receive(message);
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
      if (equals(inUse)) {
        inUse = null;
        page.lost();
        dialAfter(0);
      } else if (opening.remove(this)) {
        failed.add(gateway);
        if (browser.knownStreams() > 2) {
          turn += network.random().nextInt(Math.min(browser.knownStreams() - 1, NEAR));
        }
        dialAfter(0);
      }
    }
  }
}
