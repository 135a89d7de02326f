package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Orders;
import gavel.protocol.directory.ReplicaStatus;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * No step of a move may leave a shard that the loss of one zone stops. A name begins with its zone.
 */
class MoverTest {
  private final ReplicaStatus.Builder replica =
      ReplicaStatus.newBuilder().setShard(1).setOwner(true).setLeader("a1");

  @Test
  void aMoveOfOneVoterNamesTheLeaver() {
    voters("a1", "b1", "c1").addLearners("c2");
    current("b1", "c1", "c2");

    assertThat(stepToward("a1", "b1", "c2")).containsExactly("promote [1, c2, c1]");
  }

  @Test
  void aMoveOfTwoVotersNamesTheLeaverOfTheNewcomersZone() {
    voters("a1", "b1", "c1").addLearners("c2");
    current("b1", "c1", "c2");

    assertThat(stepToward("a1", "c2", "b2")).containsExactly("promote [1, c2, c1]");
  }

  @Test
  void thatLeaverGoesBeforeTheSecondNewcomerVotes() {
    voters("a1", "b1", "c1", "c2").addLearners("b2");
    current("b1", "b2", "c1", "c2");

    assertThat(stepToward("a1", "b2", "c2")).containsExactly("remove [1, c1]");
  }

  /** A fifth voter could come only by way of a plain majority of the four, which two are not. */
  @Test
  void aShardThatLostBothNodesOfAMoveDropsOneBeforeItTakesAThird() {
    voters("a1", "b1", "c1", "c2").addLearners("c3");
    current("b1", "c3");

    assertThat(stepToward("a1", "b1", "c3")).containsExactly("remove [1, c1]");
    voters("a1", "b1", "c2");
    assertThat(stepToward("a1", "b1", "c3")).containsExactly("promote [1, c3, c2]");
  }

  @Test
  void noVoterGoesIfTheRestWouldHaveNoQuorum() {
    voters("a1", "b1", "c1", "c2");
    current("c1");

    assertThat(stepToward("a1", "b1", "c2")).isEmpty();
  }

  private ReplicaStatus.Builder voters(String... names) {
    return replica.clearVoters().addAllVoters(List.of(names));
  }

  private void current(String... names) {
    for (String name : names) {
      replica.addPeersBuilder().setName(name).setActive(true).setProven(true);
    }
  }

  private List<String> stepToward(String... wanted) {
    List<String> calls = new ArrayList<>();
    Object host =
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) -> {
              if (arguments != null) {
                calls.add(method.getName() + " " + List.of(arguments));
              }
              return List.of(replica.build());
            });
    var orders = Orders.newBuilder();
    orders.addMoveBuilder().setShard(1).addAllWanted(List.of(wanted));
    new Mover("a1", (Host) host, () -> 0, name -> name.substring(0, 1)).obey(orders.build());
    return calls;
  }
}
