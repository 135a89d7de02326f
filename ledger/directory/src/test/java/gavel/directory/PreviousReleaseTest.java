package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.MemoryStore;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.Vouch;
import gavel.protocol.raft.Waiver;
import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Nothing reaches a node of the previous release that it would misread. */
class PreviousReleaseTest {
  private static final Ask PULL =
      Ask.newBuilder().setPull(Pull.newBuilder().setReadsIds(true)).build();

  @Test
  void itsPullIsAnsweredOnlyUntilTheNewFormatBegins() {
    assertThat(
            askAsOld(in(Release.PREVIOUS_FORMAT), Link.Role.LEDGER, PULL).getFacts().getFactsList())
        .isNotEmpty();
    assertThat(askAsOld(in(Release.FORMAT), Link.Role.LEDGER, PULL).getStatus())
        .isEqualTo(Answer.Status.REFUSED);
  }

  @Test
  void aNewKindOfFactOrANewFieldAtAnyDepthNeedsTheNewFormat() {
    var revoked = Fact.newBuilder().setRevocation(Revocation.getDefaultInstance());
    var ids = HouseIds.newBuilder().setHouse("north");

    assertThat(formatOf(Change.newBuilder().setClaimIds(ids))).isEqualTo(3);
    assertThat(formatOf(Change.newBuilder().setClaimIds(ids.setGuarded(true)))).isEqualTo(4);
    assertThat(formatOf(Change.newBuilder().setRecall(Facts.newBuilder().addFacts(revoked))))
        .isEqualTo(4);
  }

  @Test
  void itsToolMayNotVouch() {
    var vouch = Vouch.newBuilder().putShards(1, Waiver.getDefaultInstance());
    Ask ask = Ask.newBuilder().setVouch(vouch).build();

    assertThat(askAsOld(in(Release.PREVIOUS_FORMAT), Link.Role.TOOL, ask).getDetail())
        .contains("the same version");
  }

  @Test
  void aVouchWaitsWhileAnyOfItsLedgersOrGatewaysRuns() {
    NodeStatus upgraded = NodeStatus.newBuilder().setFormat(Release.FORMAT).build();
    NodeStatus old = NodeStatus.newBuilder().setFormat(Release.PREVIOUS_FORMAT).build();
    NodeStatus serving = upgraded.toBuilder().addOldGateways("gateway-2").build();

    assertThat(Vouching.outdated(Map.of("ledger-1", upgraded))).isEmpty();
    assertThat(Vouching.outdated(Map.of("ledger-1", serving, "ledger-2", old)).orElseThrow())
        .contains("first upgrade gateway-2, ledger-2 to");
  }

  @Test
  void theNextFormatWaitsForTheGatewaysOfANodeThatFallsSilent() {
    var records = new DirectoryRecords(new MemoryStore());
    var upgraded = NodeStatus.newBuilder().setFormat(Release.FORMAT);
    NodeStatus near = upgraded.setNode(NodeRecord.newBuilder().setName("near")).build();
    NodeStatus far = upgraded.setNode(NodeRecord.newBuilder().setName("far")).build();
    List.of(near, far).forEach(it -> records.write(Fact.newBuilder().setNode(it.getNode())));
    long[] now = {0};
    var reports = new NodeReports(records, () -> now[0], ToyCluster.REPLACE_AFTER_MILLIS);
    reports.heard(far.toBuilder().addOldGateways("gateway-2").build());

    now[0] = 10_000;
    reports.heard(near);
    assertThat(reports.agreedFormat()).isZero();
    reports.heard(far);
    assertThat(reports.agreedFormat()).isEqualTo(Release.FORMAT);
  }

  private static int formatOf(Change.Builder change) {
    return DirectoryMachine.formatOf(change.build().toByteString());
  }

  private static ToyCluster in(int format) {
    var cluster = new ToyCluster(3, 3, 1);
    cluster.nodes.values().forEach(node -> node.agent.setFormat(format));
    cluster.run(30_000);
    return cluster;
  }

  private static Answer askAsOld(ToyCluster cluster, Link.Role role, Ask ask) {
    List<Message> replies = new ArrayList<>();
    var link = new ToyCluster.Wire(role, Release.PREVIOUS_FORMAT, "", replies::add);
    cluster.node(0).agent.received(link, Control.newBuilder().setAsk(ask).build());
    return replies.getFirst().getControl().getAnswer();
  }
}
