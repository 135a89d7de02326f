package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AgreedFormatTest {
  private static final int FORMAT = 3;

  @Test
  void aNewClusterDoesNotWaitForANodeThatItsPresentOwnerHasNeverHeard() {
    var cluster = new ToyCluster(3, 3, 1);
    cluster.nodes.values().forEach(node -> node.agent.setFormat(FORMAT));
    cluster.runUntil(10_000, () -> cluster.node(0).agent.nodes().size() == 3);
    cluster.nodes.values().forEach(ToyNode::kill);

    for (ToyNode node : List.of(cluster.node(0), cluster.node(1))) {
      node.agent.setFormat(FORMAT);
      node.start();
    }
    cluster.run(3000);

    assertThat(cluster.node(0).agent.agreedFormat()).isEqualTo(FORMAT);
  }
}
