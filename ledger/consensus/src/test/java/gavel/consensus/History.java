package gavel.consensus;

import gavel.protocol.raft.Entry;
import gavel.protocol.raft.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Watches a whole group and fails at the first breach of safety. */
final class History {
  private final NavigableMap<Long, Entry> log = new TreeMap<>();
  private final Map<Long, String> leaders = new HashMap<>();
  private final List<Long> committedWhenRead = new ArrayList<>();
  private final List<Long> answeredReads = new ArrayList<>();
  private final Set<String> ignored = new HashSet<>();
  private long highestCommit;
  private long termOfHighestCommit;
  private Membership committers = Membership.getDefaultInstance();
  // Where each replica's log ended when it was last seen, if it was proven.
  private final Map<String, Long> provenThrough = new HashMap<>();

  void applied(String name, Entry entry) {
    Entry first = log.putIfAbsent(entry.getIndex(), entry);
    require(first == null || first.equals(entry), name + " applied another entry at one index");
  }

  /** Stops watching a replica whose commits an operator has given up. */
  void ignore(String name) {
    ignored.add(name);
    provenThrough.remove(name);
  }

  void observe(String name, Raft raft) {
    if (ignored.contains(name)) {
      return;
    }
    if (raft.commitIndex() > highestCommit) {
      highestCommit = raft.commitIndex();
      termOfHighestCommit = raft.term();
      committers = raft.membership();
    }
    provenThrough.put(name, raft.proven() ? raft.lastIndex() : Long.MAX_VALUE);
    // Fails as soon as an election could lose a commit, whether or not one follows.
    require(
        highestCommit == 0
            || !Members.isQuorum(
                committers,
                voter -> provenThrough.getOrDefault(voter, highestCommit) < highestCommit),
        "a quorum of proven voters lacks a committed entry");
    if (raft.role() == RaftRole.LEADER) {
      String first = leaders.putIfAbsent(raft.term(), name);
      require(first == null || first.equals(name), "two leaders in one term");
      require(raft.proven(), "an unproven leader");
      require(
          raft.term() < termOfHighestCommit || raft.lastIndex() >= highestCommit,
          "a leader lacks a committed entry");
    }
  }

  /** For a test that loses a quorum of disks. Each term must still have one leader. */
  void forgetCommits() {
    log.clear();
    highestCommit = 0;
    termOfHighestCommit = 0;
  }

  long readAsked() {
    committedWhenRead.add(highestCommit);
    return committedWhenRead.size() - 1L;
  }

  void readAnswered(long id, long applied) {
    require(applied >= committedWhenRead.get((int) id), "a stale read");
    answeredReads.add(id);
  }

  List<Long> answeredReads() {
    return answeredReads;
  }

  long highestCommit() {
    return highestCommit;
  }

  int elections() {
    return leaders.size();
  }

  List<String> commands() {
    return log.values().stream()
        .filter(Entry::hasCommand)
        .map(entry -> entry.getCommand().toStringUtf8())
        .toList();
  }

  List<Membership> memberships() {
    return log.values().stream().filter(Entry::hasMembership).map(Entry::getMembership).toList();
  }

  private static void require(boolean holds, String breach) {
    if (!holds) {
      throw new AssertionError(breach);
    }
  }
}
