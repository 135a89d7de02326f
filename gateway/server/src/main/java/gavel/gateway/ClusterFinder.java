package gavel.gateway;

import gavel.ports.Affiliations;
import gavel.ports.Canvass;
import gavel.ports.Deadlines;
import gavel.transport.Identity;
import gavel.transport.NettyLoop;
import gavel.transport.NettyNetwork;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Learns the one cluster that all of a gateway's lanes serve. Until then, none of them links. */
public final class ClusterFinder {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterFinder.class);

  private final Identity self;
  private final NettyNetwork network;
  private final CompletableFuture<Void> asked = new CompletableFuture<>();
  private String logged = "";

  private ClusterFinder(NettyLoop loop, Identity self) {
    this.self = self;
    network = new NettyNetwork(loop, self);
  }

  /**
   * Returns once the seeds have been asked once, or soon. If need be, it goes on asking on the
   * loop.
   */
  public static void start(NettyLoop loop, Identity self, List<String> seeds) {
    var finder = new ClusterFinder(loop, self);
    loop.execute(
        () ->
            Canvass.learn(loop, finder.network, self.role(), seeds, self.cluster(), finder::heard));
    finder.asked.completeOnTimeout(null, Deadlines.SILENT_SEED, TimeUnit.MILLISECONDS).join();
  }

  private void heard(Canvass canvass) {
    if (self.cluster().isMember()) {
      logOnce(Level.INFO, self.name() + " " + Affiliations.describe(self.cluster().get()));
    } else if (canvass.isDivided()) {
      logOnce(Level.ERROR, "serving nothing, since " + canvass.division());
    }
    if (!self.cluster().get().getId().isEmpty()) {
      network.close();
    }
    asked.complete(null);
  }

  private void logOnce(Level level, String line) {
    if (!line.equals(logged)) {
      logged = line;
      LOG.atLevel(level).log(line);
    }
  }
}
