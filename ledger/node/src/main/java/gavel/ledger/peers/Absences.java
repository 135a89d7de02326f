package gavel.ledger.peers;

import gavel.ledger.disk.Witness;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Notices that this node has not run for long, because it was stopped or paused. Meanwhile a vouch
 * may have given it up, or a fellow may have been put back to a snapshot. So it must be proven
 * again, unless it makes a quorum with fellows that heard it go and have run ever since.
 */
public final class Absences {
  /** Less than it takes to save a machine and put it back. A vouch waits it out. */
  public static final long LONG_MILLIS = 10_000;

  /** What the node must do. */
  public enum Step {
    NONE,
    /** Open new links, whose first messages say what each fellow has seen. */
    ASK_FELLOWS,
    DISTRUST_DISK
  }

  /**
   * A peer's last heartbeat.
   *
   * @param leftAt its clock in the last one before its latest long silence
   */
  private record Heard(long at, long clock, OptionalLong leftAt) {}

  private final Loop loop;
  private final Witness witness;

  /** Since this node's own last start or absence. */
  private final Map<String, Heard> heard = new HashMap<>();

  /** Whether each peer that has answered saw the whole of the absence that is in question. */
  private final Map<String, Boolean> answers = new HashMap<>();

  private long ranAt = Long.MAX_VALUE;
  private long leftAt;
  private long waited;
  private boolean inQuestion;

  /** Only the time between two starts is read from the wall clock, which may be stepped. */
  public Absences(Loop loop, Witness witness, boolean witnessed) {
    this.loop = loop;
    this.witness = witness;
    if (witnessed && witness.ranAt() != Witness.NONE) {
      ranAt = loop.millis() - Math.max(0, loop.wallMillis() - witness.ranAt());
    } else {
      witness.setRanAt(Witness.NONE);
    }
  }

  /**
   * Notes that the node is running.
   *
   * @param fellows the other voters of each shard that this node holds
   */
  Step advance(Supplier<List<List<String>>> fellows) {
    long before = ranAt;
    ranAt = loop.millis();
    if (ranAt - LONG_MILLIS >= before) {
      leftAt = inQuestion ? leftAt : before;
      waited = 0;
      inQuestion = true;
      heard.clear();
      answers.clear();
      return Step.ASK_FELLOWS;
    }
    // No answer can be read in a further pause, so most of that does not count.
    waited += Math.min(ranAt - before, Deadlines.PEER_HEARTBEAT);
    return inQuestion ? judge(fellows.get()) : Step.NONE;
  }

  private Step judge(List<List<String>> fellows) {
    if (fellows.stream().allMatch(voters -> makeQuorum(voters, false))) {
      inQuestion = false;
      return Step.NONE;
    }
    inQuestion =
        waited < Deadlines.RELINK && fellows.stream().allMatch(voters -> makeQuorum(voters, true));
    return inQuestion ? Step.NONE : Step.DISTRUST_DISK;
  }

  private boolean makeQuorum(List<String> others, boolean withSilent) {
    long saw = others.stream().filter(voter -> answers.getOrDefault(voter, withSilent)).count();
    return 2 * (saw + 1) > others.size() + 1;
  }

  /** Whether the node must take no part in any shard for now. */
  boolean isInQuestion() {
    return inQuestion;
  }

  /** Takes a peer's {@link #leftAt} of this node. */
  void answered(String peer, OptionalLong sawItLeaveAt) {
    boolean sawAll =
        sawItLeaveAt.isPresent() && Math.abs(sawItLeaveAt.getAsLong() - leftAt) < Deadlines.STALE;
    answers.put(peer, sawAll);
  }

  void heard(String peer, long clock) {
    heard.put(peer, new Heard(loop.millis(), clock, leftAt(peer)));
  }

  /** A peer's clock as its latest long silence began, if this node has run ever since. */
  OptionalLong leftAt(String peer) {
    Heard last = heard.get(peer);
    if (last == null || loop.millis() - LONG_MILLIS >= ranAt) {
      return OptionalLong.empty();
    }
    return loop.millis() - last.at() >= LONG_MILLIS / 2
        ? OptionalLong.of(last.clock())
        : last.leftAt();
  }

  void tellWitness() {
    witness.setRanAt(loop.wallMillis());
  }
}
