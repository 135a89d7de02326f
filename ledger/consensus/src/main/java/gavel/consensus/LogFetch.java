package gavel.consensus;

import gavel.protocol.raft.Append;
import gavel.protocol.raft.Fetch;
import gavel.protocol.raft.FetchReply;
import gavel.protocol.raft.Position;

/**
 * Copies the log that a survey has found, one request at a time. It begins where the two logs meet,
 * so nothing that this disk holds or an earlier attempt has brought is fetched again.
 */
final class LogFetch {
  // In election timeouts.
  private static final int LEAST_PATIENCE = 2;
  private static final int MOST_PATIENCE = 32;

  /** A reply may take so many times as long as the last one. */
  private static final int SLOWDOWN = 4;

  private final RaftState state;
  private final RaftLog log;
  private final CatchUpWindow window;
  private long after;
  private boolean isUnanswered;
  private long askedAt;
  private long nextAsk;
  private long patience;

  LogFetch(RaftState state) {
    this.state = state;
    log = state.log;
    window = new CatchUpWindow(state, 1);
    setPatience(0);
  }

  /** Guesses that all of this log is the donor's too. The first reply shows whether it is. */
  void begin(Position donorsLast) {
    after = Math.min(log.lastIndex(), donorsLast.getIndex() - 1);
    isUnanswered = false;
    nextAsk = 0;
  }

  /** Replies are large, so a request is never repeated: the copies would only queue up. */
  void flush(String donor, Position donorsLast, long round) {
    if (isUnanswered || state.now() < nextAsk) {
      return;
    }
    isUnanswered = true;
    askedAt = state.now();
    after = Math.max(after, log.commit());
    Fetch.Builder fetch =
        Fetch.newBuilder()
            .setRound(round)
            .setAfter(after)
            .setLast(donorsLast)
            .setAppends(window.appends());
    state.send(donor, state.message().setFetch(fetch));
  }

  /** Returns whether to give this donor up. The link may only be slow, so the next has longer. */
  boolean timeOut() {
    boolean isOverdue = isUnanswered && state.now() - askedAt >= patience;
    if (isOverdue) {
      setPatience(2 * patience);
    }
    return isOverdue;
  }

  void receive(FetchReply reply) {
    Append append = reply.getAppend();
    if (!reply.hasAppend()) {
      // A snapshot is on its way.
      isUnanswered = false;
      nextAsk = state.now() + state.settings.electionTicks() / 2;
      return;
    }
    if (append.getPreviousIndex() != after) {
      return;
    }
    if (log.holds(after, append.getPreviousTerm())) {
      log.merge(append.getEntriesList());
      goOnFrom(after + append.getEntriesCount());
    } else if (after > log.commit()) {
      goOnFrom(log.lastAtOrBelow(after - 1, append.getPreviousTerm()));
    }
  }

  private void goOnFrom(long index) {
    after = index;
    isUnanswered = false;
    window.measured(state.now() - askedAt);
    setPatience(SLOWDOWN * (state.now() - askedAt));
  }

  private void setPatience(long ticks) {
    long timeout = state.settings.electionTicks();
    patience = Math.clamp(ticks, LEAST_PATIENCE * timeout, MOST_PATIENCE * timeout);
  }
}
