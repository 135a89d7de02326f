package gavel.cli.operator;

import gavel.ports.Release;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BroadcasterPool;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Steer;
import java.io.PrintWriter;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The broadcasters as the directory sees them, in a few lines however many there are.
 *
 * @param addresses that are given pages
 * @param places the pages that those would be given at most
 * @param leftOut the first few of those that are given none
 */
record PoolView(int addresses, long pages, long places, int leftOutInAll, List<LeftOut> leftOut) {
  record LeftOut(String broadcaster, String why) {}

  /** Null if the cluster has no broadcaster, or cannot say. */
  static @Nullable PoolView of(Ledgers ledgers, Survey survey) {
    if (!survey.serving() || survey.format() < Release.OLDEST_SERVED_FORMAT) {
      return null;
    }
    List<NodeRecord> nodes = survey.statuses().values().stream().map(NodeStatus::getNode).toList();
    // Each region has a pool, and so have the broadcasters that name none.
    Set<String> regions = new TreeSet<>(Set.of(""));
    nodes.forEach(node -> regions.add(node.getRegion()));
    BroadcasterPool.Builder pool = BroadcasterPool.newBuilder();
    for (String region : regions) {
      Ask ask =
          Ask.newBuilder().setSteer(Steer.newBuilder().setPool(true).setRegion(region)).build();
      BroadcasterPool its =
          ledgers.ask(nodes.getFirst().getAddress(), ask).join().getTargets().getPool();
      pool.addAllMembers(its.getMembersList())
          .addAllLeftOut(its.getLeftOutList())
          .setLeftOutInAll(pool.getLeftOutInAll() + its.getLeftOutInAll());
    }
    if (pool.getMembersCount() + pool.getLeftOutInAll() == 0) {
      return null;
    }
    return new PoolView(
        pool.getMembersCount(),
        pool.getMembersList().stream().mapToLong(BroadcasterPool.Member::getClients).sum(),
        pool.getMembersList().stream().mapToLong(BroadcasterPool.Member::getMost).sum(),
        pool.getLeftOutInAll(),
        pool.getLeftOutList().stream().map(it -> new LeftOut(it.getName(), it.getWhy())).toList());
  }

  void print(PrintWriter out) {
    out.printf(
        "Broadcasters: %d in use, with %d pages in %d places, and %d left out.%n",
        addresses, pages, places, leftOutInAll);
    leftOut.forEach(
        it -> out.printf("Broadcaster %s is given no pages, as it %s.%n", it.broadcaster, it.why));
  }
}
