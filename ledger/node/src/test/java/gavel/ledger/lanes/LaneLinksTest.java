package gavel.ledger.lanes;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ledger.StillLoop;
import gavel.ports.Link;
import gavel.ports.Region;
import gavel.protocol.wire.Watermark;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** When a closed link shows that its gateway's process has gone. */
class LaneLinksTest {
  /** Only its peer's name is asked for. */
  private static final Link LINK =
      (Link)
          Proxy.newProxyInstance(
              Link.class.getClassLoader(), new Class<?>[] {Link.class}, (_, _, _) -> "gateway-1");

  private static final int SHARD = 1;

  private final LaneLinks lanes = new LaneLinks(new StillLoop(), Region.NONE);
  private boolean isOnProbation = true;

  @Test
  void anEarlierRunThatWasStoppedIsNoSignOfDeath() {
    closedLink(1, true);
    assertThat(hasDied(closedLink(2, false))).isFalse();
  }

  @Test
  void aLaterRunIsOneEvenIfItWasStopped() {
    LaneLink first = closedLink(1, false);
    assertThat(hasDied(first)).isFalse();
    closedLink(2, true);
    assertThat(hasDied(first)).isTrue();
  }

  @Test
  void norIsACrashFromWhichTheGatewayHasRecovered() {
    closedLink(1, false);
    isOnProbation = false;
    assertThat(hasDied(closedLink(2, false))).isFalse();
  }

  /** An open bug: it looks like a gateway that keeps crashing. */
  @Test
  @Tag("known-limit")
  void aGatewayThatIsCutOffWhileOnProbationForACrashIsStillTakenForDead() {
    closedLink(1, false);
    assertThat(hasDied(closedLink(2, false))).isTrue();
  }

  private boolean hasDied(LaneLink link) {
    return lanes.hasDied(link, SHARD);
  }

  private LaneLink closedLink(int run, boolean wasStopped) {
    var mark = Watermark.newBuilder().setLane(run).setStopping(wasStopped);
    mark.addShardsBuilder().setShard(SHARD).setLeaseLost(isOnProbation);
    mark.getWallClockBuilder().setGateway(run);
    var link = new LaneLink(LINK);
    link.heardAt = run;
    lanes.reported(link, mark.build());
    link.closed = true;
    return link;
  }
}
