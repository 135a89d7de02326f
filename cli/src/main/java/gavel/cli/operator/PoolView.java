package gavel.cli.operator;

import gavel.ports.Release;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BroadcasterPool;
import gavel.protocol.directory.Steer;
import java.io.PrintWriter;
import java.util.List;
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
    Ask ask = Ask.newBuilder().setSteer(Steer.newBuilder().setPool(true)).build();
    if (!survey.serving() || Release.neededBy(ask) > survey.format()) {
      return null;
    }
    String node = survey.statuses().values().iterator().next().getNode().getAddress();
    BroadcasterPool pool = ledgers.ask(node, ask).join().getTargets().getPool();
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
