package gavel.load.page;

import static gavel.load.page.Board.CURRENT;
import static gavel.load.page.Board.SHOWN;
import static gavel.load.page.Board.bit;

import gavel.load.trace.State;
import gavel.load.trace.Violation.Promise;
import gavel.load.wire.Client;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Say;
import gavel.load.wire.Update;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The page's stream, which joins its sale in one message, takes compact updates and reads on its
 * stream. The times are those of {@code client/liveness.js}.
 */
final class JoiningPage extends Page {
  private static final long BEAT_MICROS = 2_000_000;
  private static final long QUIET_MICROS = 2_500_000;
  private static final long REST_MICROS = 60_000_000;
  private static final long FIRST_WORD_MICROS = 8_000_000;
  private static final long PATIENT_FIRST_WORD_MICROS = 20_000_000;
  private static final long LAG_MICROS = 2_000_000;
  private static final long HOT_MICROS = 1_000_000;
  private static final long SKEW_MICROS = 300_000;

  /** As in {@code bidder/aftermath.js}. */
  private static final long SPREAD_MICROS = 5_000_000;

  /**
   * For each watch, the last whole state. A quiet lot changes too, when an outage moves its end.
   */
  private final @Nullable Message[] bases = new Message[Board.LAST + 1];

  private final Map<Integer, Account.Callback> reads = HashMap.newHashMap(1);
  private int lastRead;
  private long openedAt;
  private boolean wasScouted;
  private long delay;
  private long lullUntil = -NEVER;
  private long clockError = NEVER / 2;

  JoiningPage(Pages pages, Visit visit, Client.Listener listener) {
    super(pages, visit, listener);
  }

  @Override
  void greet(boolean scouted) {
    openedAt = heardAt;
    wasScouted = scouted;
    lullUntil = -NEVER;
    delay = 0;
    board.forgetStandings();
    if (scouted) {
      send(Say.join(visit.sale(), ""));
    }
    refused = 0;
    expect(watched);
    String token = account.isGuest() ? "" : ",\"token\":\"" + account.token() + "\"";
    declare(token + ",\"id\":" + expectPong());
  }

  private void declare(String more) {
    var lots = new StringJoiner("\",\"", ",\"lots\":[\"", "\"]");
    var versions = new StringJoiner(",", ",\"versions\":[", "]");
    forEach(
        watched,
        lot -> {
          lots.add(name(lot));
          versions.add(Long.toString(lot == CURRENT ? 0 : board.version(lot)));
        });
    send(Say.join(visit.sale(), lots + versions.toString() + ",\"editions\":true" + more));
  }

  private static String name(int lot) {
    return lot == CURRENT ? "" : Integer.toString(lot);
  }

  @Override
  void sendWatches(long lots) {
    declare("");
  }

  @Override
  void askAgain() {
    refused &= watched;
    watch(refused);
  }

  /** From a lot that has closed, the panel points to the one that closes next. */
  @Override
  void closed(int lot) {
    if (lot == SHOWN) {
      long stagger = pages.network.random().nextLong(1, SPREAD_MICROS);
      pages.network.reactor().at(heardAt + stagger, () -> watch(bit(CURRENT)));
    }
  }

  @Override
  List<String> scoutAsks(int lot) {
    return List.of(Say.join(visit.sale(), ",\"lots\":[\"" + name(lot) + "\"]"));
  }

  @Override
  long pingEvery() {
    return REST_MICROS;
  }

  @Override
  boolean isPingDue(long now) {
    return now - pingedAt >= REST_MICROS || now - quietSince() >= QUIET_MICROS;
  }

  private long quietSince() {
    return lullUntil > heardAt + BEAT_MICROS && !isUrgent() ? lullUntil - BEAT_MICROS : heardAt;
  }

  @Override
  boolean isSilent(long now) {
    if (heardAt == openedAt && !answering) {
      return now - heardAt >= (isUrgent() ? FIRST_WORD_MICROS : PATIENT_FIRST_WORD_MICROS);
    }
    return pinged
        && now - quietSince() >= SILENCE_MICROS
        && now - pingedAt >= SILENCE_MICROS - QUIET_MICROS;
  }

  @Override
  public boolean isSound() {
    return super.isSound() && delay < LAG_MICROS;
  }

  @Override
  boolean read(String path, Account.Callback callback) {
    if (!isSound()) {
      return false;
    }
    reads.put(++lastRead, callback);
    send(Say.read(lastRead, path));
    return true;
  }

  @Override
  void doubt() {
    super.doubt();
    List<Account.Callback> cutOff = List.copyOf(reads.values());
    reads.clear();
    cutOff.forEach(callback -> callback.ended(0, MissingNode.getInstance()));
  }

  @Override
  void setClock(Message pong, long sentAt) {
    long error = (heardAt - sentAt) / 2;
    long ahead = State.millis(pong.json().path("server_time")) * 1000 - (sentAt + error);
    if (error <= clockError || Math.abs(ahead - serverAhead) > error + clockError) {
      serverAhead = ahead;
      clockError = error;
    }
    delay = 2 * error < LAG_MICROS ? 0 : delay;
  }

  @Override
  void receive(Update update) {
    if (answering) {
      delay = heardAt + serverAhead - update.sentAt() * 1000;
      if (Math.abs(delay) > SKEW_MICROS && heardAt - pingedAt >= LAG_MICROS) {
        ping();
      }
    }
    if (update.isBeat()) {
      return;
    }
    hotUntil = heardAt + HOT_MICROS;
    lullUntil = -NEVER;
    for (Message base : bases) {
      if (base != null && base.ref() == update.ref()) {
        super.receive(messages.expand(base, update));
        return;
      }
    }
    messages.reject(Promise.RIGHT_ANSWERS, visit.bidder() + " had no state for " + update);
  }

  @Override
  void receive(Message message) {
    switch (message.type()) {
      case "same" -> forEach(pages.lotsOf(message), lot -> takeSame(lot, message));
      case "clocks" -> pages.clocksOf(message).forEach(clock -> takeClock(clock, message));
      case "lull" -> lullUntil = heardAt + 1000 * message.json().path("ms").asLong();
      case "signed_in" -> board.signedIn(message);
      case "answer" -> takeAnswer(message.json());
      default -> {
        keepBase(message);
        super.receive(message);
      }
    }
  }

  @Override
  void keepBase(Message state) {
    int watch = state.current() ? CURRENT : board.numberOf(state);
    if (state.state() == null || watch < 0) {
      return;
    }
    // Another gateway may have given the same reference to another lot.
    for (int i = 0; i < bases.length; i++) {
      Message base = bases[i];
      bases[i] = base != null && base.ref() == state.ref() ? null : base;
    }
    bases[watch] = state;
  }

  private void takeSame(int lot, Message message) {
    if (lot == CURRENT || lot > Board.LAST) {
      board.reject(message);
      return;
    }
    boolean endsLead = board.takeSame(lot);
    settle(lot);
    if (endsLead) {
      account.readBids();
    }
  }

  private void takeClock(MovedClock clock, Message message) {
    if (wasScouted && !hasAnswered && board.isAhead(clock)) {
      // It moves a state that only the scout saw, and the join's answer is still to come.
      return;
    }
    Message state = board.takeClock(clock, message);
    if (state != null) {
      super.receive(state);
    } else {
      // It may be the answer to a join.
      settle(clock.lot());
    }
  }

  /** One that was given up during a silence may still come. */
  private void takeAnswer(JsonNode answer) {
    Account.Callback callback = reads.remove(answer.path("id").asInt());
    if (callback != null) {
      callback.ended(answer.path("status").asInt(), answer.path("body"));
    }
  }
}
