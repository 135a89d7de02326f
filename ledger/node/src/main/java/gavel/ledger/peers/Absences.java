package gavel.ledger.peers;

import gavel.ledger.disk.Witness;
import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.wire.PeerHeartbeat;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Notices that this node has not run for long, because it was stopped or paused. Meanwhile a vouch
 * may have given it up, or a fellow may have been put back to a snapshot. So it must be proven
 * again, unless it makes a quorum with fellows that have run ever since they heard it go, or ever
 * since they were taken back by a group that was working without it.
 */
public final class Absences {
  /** Less than it takes to save a machine and put it back. A vouch waits it out. */
  public static final long LONG_MILLIS = 10_000;

  /** What the node must do. */
  public enum Step {
    NONE,
    /** Open new links, whose first messages say what each fellow has seen. */
    ASK_FELLOWS,
    /** Fellows have spoken for the disk, but too few of them in some shards. */
    DISTRUST_UNEXCUSED,
    DISTRUST_DISK
  }

  /**
   * A shard that this node holds.
   *
   * @param fellows its other voters
   * @param working whether this node is proven in it, and knows its owner
   * @param unsaved whether it is unproven, and its disk does not say so yet
   */
  public record Group(List<String> fellows, boolean working, boolean unsaved) {}

  /**
   * A peer's last heartbeat.
   *
   * @param firstAt when it was first heard
   * @param leftAt its clock in the last one before its latest long silence
   */
  private record Heard(long firstAt, long at, long clock, OptionalLong leftAt) {}

  private final Loop loop;
  private final Witness witness;

  /** Since this node's own last start or absence. */
  private final Map<String, Heard> heard = new HashMap<>();

  /** Likewise: when the first of the groups that it shares with a fellow was working. */
  private final Map<String, Long> backAt = new HashMap<>();

  /** The fellows with which all of them have been. */
  private final Set<String> backWith = new HashSet<>();

  /** Whether each peer that has answered can speak for the absence that is in question. */
  private final Map<String, Boolean> answers = new HashMap<>();

  private long ranAt = Long.MAX_VALUE;
  private long leftAt;
  private long waited;
  private boolean inQuestion;
  private boolean verdictUnsaved;
  private boolean backInAll;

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
   * @param isLinked whether it has a link to any other ledger
   */
  Step advance(Supplier<List<Group>> groups, BooleanSupplier isLinked) {
    long before = ranAt;
    ranAt = loop.millis();
    if (ranAt - LONG_MILLIS >= before) {
      leftAt = inQuestion ? leftAt : before;
      waited = 0;
      inQuestion = true;
      heard.clear();
      answers.clear();
      backAt.clear();
      backWith.clear();
      backInAll = false;
      return Step.ASK_FELLOWS;
    }
    verdictUnsaved = verdictUnsaved && groups.get().stream().anyMatch(Group::unsaved);
    if (!inQuestion) {
      return Step.NONE;
    }
    // To every fellow, a node that has yet to reach one is still away.
    if (!answers.isEmpty() || isLinked.getAsBoolean()) {
      // No answer can be read in a further pause, so most of that does not count.
      waited += Math.min(ranAt - before, Deadlines.PEER_HEARTBEAT);
    }
    return judge(groups.get().stream().map(Group::fellows).toList());
  }

  private Step judge(List<List<String>> fellows) {
    inQuestion =
        waited < Deadlines.RELINK
            && fellows.stream()
                .anyMatch(voters -> !isExcusedBy(voters) && makeQuorum(voters, true));
    if (inQuestion || fellows.stream().allMatch(this::isExcusedBy)) {
      return Step.NONE;
    }
    verdictUnsaved = true;
    return fellows.stream().anyMatch(voters -> !voters.isEmpty() && isExcusedBy(voters))
        ? Step.DISTRUST_UNEXCUSED
        : Step.DISTRUST_DISK;
  }

  /** Whether enough of a shard's other voters have spoken for the last absence. */
  boolean isExcusedBy(List<String> fellows) {
    return makeQuorum(fellows, false);
  }

  private boolean makeQuorum(List<String> others, boolean withSilent) {
    long saw = others.stream().filter(voter -> answers.getOrDefault(voter, withSilent)).count();
    return 2 * (saw + 1) > others.size() + 1;
  }

  /** Whether the node must take no part in any shard for now. */
  boolean isInQuestion() {
    return inQuestion;
  }

  /** Call at each tick. */
  void noteReturn(Supplier<List<Group>> held) {
    if (inQuestion || backInAll) {
      return;
    }
    Map<String, Boolean> working = new HashMap<>();
    for (Group group : held.get()) {
      group.fellows().forEach(it -> working.merge(it, group.working(), Boolean::logicalAnd));
      if (group.working()) {
        group.fellows().forEach(it -> backAt.putIfAbsent(it, loop.millis()));
      }
    }
    backInAll = !working.isEmpty() && !working.containsValue(false);
    working.values().removeIf(all -> !all);
    backWith.addAll(working.keySet());
  }

  /** Takes a peer's {@link #leftAt} and {@link #backFor} of this node. */
  void answered(String peer, PeerHeartbeat answer) {
    boolean heardItGo =
        answer.hasYouLeftAt() && Math.abs(answer.getYouLeftAt() - leftAt) < Deadlines.STALE;
    // One that was back sooner, and did not hear this node, was cut off and may have missed more.
    boolean cameBackSince =
        answer.hasBackFor()
            && loop.millis() - answer.getBackFor() > leftAt - Deadlines.RELINK
            && loop.wallMillis() - answer.getWallTime() < LONG_MILLIS / 2;
    answers.put(peer, heardItGo || cameBackSince);
  }

  void heard(String peer, long clock) {
    long now = loop.millis();
    heard.put(peer, new Heard(firstHeardAt(peer), now, clock, leftAt(peer)));
  }

  private long firstHeardAt(String peer) {
    Heard last = heard.get(peer);
    return last == null ? loop.millis() : last.firstAt();
  }

  /**
   * How long this node has been back in a peer's groups, if it has not heard that peer until now.
   */
  OptionalLong backFor(String peer) {
    long now = loop.millis();
    Long since = backWith.contains(peer) ? backAt.get(peer) : null;
    return since == null
            || now - LONG_MILLIS >= ranAt
            || now - firstHeardAt(peer) > Deadlines.RELINK
        ? OptionalLong.empty()
        : OptionalLong.of(now - since);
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
    if (!verdictUnsaved) {
      witness.setRanAt(loop.wallMillis());
    }
  }
}
