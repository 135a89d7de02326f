package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.directory.Orders;
import gavel.protocol.directory.ReplicaStatus;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A promotion must name a leaver, or else the loss of the newcomer's zone can stop the shard. */
class MoverTest {
  @Test
  void aMoveOfOneVoterNamesTheLeaver() {
    assertThat(leaverOnTheWayTo("a1", "c2", "b1")).isEqualTo("c1");
  }

  @Test
  @Tag("known-limit")
  void aMoveOfTwoVotersStillNamesNone() {
    Object leaver = leaverOnTheWayTo("a1", "c2", "b2");
    assertThatThrownBy(() -> assertThat(leaver).isEqualTo("c1")).isInstanceOf(AssertionError.class);
  }

  /** From a1, b1 and c1, once c2 has caught up. */
  private static Object leaverOnTheWayTo(String... wanted) {
    var replica = ReplicaStatus.newBuilder().setShard(1).setOwner(true).setLeader("a1");
    replica.addAllVoters(List.of("a1", "b1", "c1")).addLearners("c2");
    replica.addPeersBuilder().setName("c2").setActive(true).setProven(true);
    List<Object> leavers = new ArrayList<>();
    Object host =
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) -> {
              if (method.getName().equals("promote")) {
                leavers.add(arguments[2]);
              }
              return List.of(replica.build());
            });
    var orders = Orders.newBuilder();
    orders.addMoveBuilder().setShard(1).addAllWanted(List.of(wanted));

    new Mover("a1", (Host) host, () -> 0).obey(orders.build());

    assertThat(leavers).hasSize(1);
    return leavers.getFirst();
  }
}
