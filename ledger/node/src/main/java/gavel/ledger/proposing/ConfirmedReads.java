package gavel.ledger.proposing;

import com.google.protobuf.ByteString;
import gavel.consensus.Raft;
import gavel.protocol.auction.Actor;
import gavel.protocol.wire.Reply.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * An owner's reads. Each waits for a round of confirmation that began after it arrived, and then
 * for {@linkplain ReadTurns its turn}.
 */
public final class ConfirmedReads {
  /** The heap that a waiting read takes, beside its request. */
  private static final int OVERHEAD_BYTES = 400;

  /**
   * Those of one house and role in one sale, who share one place in the turns and one share of the
   * room.
   */
  public record Crowd(String sale, String house, Actor.Role role, boolean isList) {}

  /** Whose reads share a place in their crowd's turns. All who have no token count as one. */
  public record Reader(Crowd crowd, String name) {
    public static final Reader NODE = of("", Actor.getDefaultInstance(), false);

    /** Bids whose answers are known already. */
    public static final Reader RETRIES =
        new Reader(new Crowd("", "", Actor.Role.BIDDER, false), "");

    public static Reader of(String sale, Actor actor, boolean isList) {
      return new Reader(
          new Crowd(sale, actor.getHouse(), actor.getRole(), isList), actor.getSubject());
    }
  }

  record Read(
      ConfirmedReads of,
      long round,
      Reader reader,
      int bytes,
      Supplier<ByteString> look,
      Completion answer) {}

  private final ReadTurns turns;
  private final Deque<Read> unconfirmed = new ArrayDeque<>();
  private long nextRound = 1;
  private boolean abandoned;

  ConfirmedReads(ReadTurns turns) {
    this.turns = turns;
  }

  void add(Reader reader, int requestBytes, Supplier<ByteString> look, Completion answer) {
    var read = new Read(this, nextRound, reader, requestBytes + OVERHEAD_BYTES, look, answer);
    if (turns.admit(read)) {
      unconfirmed.add(read);
    } else {
      answer.fail(Status.OVERLOADED);
    }
  }

  /** Starts one round for all the reads that have none. */
  void ask(Raft raft) {
    if (!unconfirmed.isEmpty() && unconfirmed.getLast().round() == nextRound) {
      raft.readIndex(nextRound++);
    }
  }

  void confirmed(long round) {
    while (!unconfirmed.isEmpty() && unconfirmed.getFirst().round() <= round) {
      turns.confirmed(unconfirmed.remove());
    }
  }

  void abandon() {
    abandoned = true;
    while (!unconfirmed.isEmpty()) {
      turns.refuse(unconfirmed.remove(), Status.NOT_OWNER);
    }
  }

  boolean isAbandoned() {
    return abandoned;
  }
}
