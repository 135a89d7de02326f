package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeRecord;
import java.util.List;

/**
 * Calls the nodes that hold no replica, for the directory's owner. They may return on old disks
 * that name none of today's nodes, and only a call can then tell them that the cluster has moved.
 */
final class FormerMembers {
  private static final int LEAST_CALLS = 8;

  /** However many there are, each is called while it listens. */
  private static final long TICKS_A_ROUND = Deadlines.LISTEN / Deadlines.RECALL;

  private final Loop loop;
  private final DirectoryRecords copy;
  private final PeerCalls calls;
  private long due = Long.MIN_VALUE;
  private int turn;

  FormerMembers(Loop loop, DirectoryRecords copy, PeerCalls calls) {
    this.loop = loop;
    this.copy = copy;
    this.calls = calls;
  }

  /** A pull states this copy's revision, and every release can read it. */
  void tick() {
    if (loop.millis() < due) {
      return;
    }
    due = loop.millis() + Deadlines.RECALL;
    List<NodeRecord> idle =
        copy.nodes().stream().filter(node -> copy.shardsOn(node.getName()).isEmpty()).toList();
    Ask pull = Ask.newBuilder().setPull(copy.request().toBuilder().setToFormerMember(true)).build();
    long share = Math.max(LEAST_CALLS, Math.ceilDiv(idle.size(), TICKS_A_ROUND));
    for (int call = 0; call < Math.min(idle.size(), share); call++) {
      turn = (turn + 1) % idle.size();
      calls.ask(AddressBook.node(idle.get(turn)), pull, _ -> {});
    }
  }
}
