package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Fact.BodyCase;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.HouseSalt;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseBidder;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.Webhook;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecoveriesTest {
  private static final Set<BodyCase> MADE_ANEW =
      Set.of(BodyCase.POLICY, BodyCase.NODE, BodyCase.SHARD);

  @Test
  void everyKindOfFactThatIsNotMadeAnewOutlastsARestore() {
    List<Fact> lost =
        Arrays.stream(BodyCase.values())
            .flatMap(RecoveriesTest::examples)
            .map(Fact.Builder::build)
            .toList();
    var store = new MemoryStore();
    List<Change> changes =
        Recoveries.rebuild(2, Instant.EPOCH, lost, Recoveries.NewCluster.on("n", "c"));
    new DirectoryMachine(store).apply(1, 99, changes.stream().map(Change::toByteString).toList());

    assertThat(carried(new DirectoryRecords(store).since(0).getFactsList()))
        .isNotEmpty()
        .isEqualTo(carried(lost));
  }

  private static List<Fact> carried(List<Fact> facts) {
    return facts.stream()
        .filter(fact -> !MADE_ANEW.contains(fact.getBodyCase()))
        .map(fact -> fact.toBuilder().clearRevision().build())
        .toList();
  }

  /** A new kind of fact does not compile until it has one. */
  private static Stream<Fact.Builder> examples(BodyCase kind) {
    Fact.Builder fact = Fact.newBuilder();
    return switch (kind) {
      case POLICY -> Stream.of(fact.setPolicy(Policy.newBuilder().setReplicas(1)));
      case NODE -> Stream.of(fact.setNode(NodeRecord.newBuilder().setName("lost")));
      case SHARD ->
          Stream.of(0, 1).map(id -> fact.clone().setShard(ShardRecord.newBuilder().setShard(id)));
      case SALE ->
          Stream.of(
              fact.setSale(
                  SalePlacement.newBuilder()
                      .setSale("s")
                      .setHouse("h")
                      .setShard(1)
                      .addClaimants("other")));
      case IDS ->
          Stream.of(
              fact.setIds(
                  HouseIds.newBuilder()
                      .setHouse("h")
                      .addProviders(HouseIds.Provider.newBuilder().setIssuer("i").setPrefix("p"))));
      case HOME -> Stream.of(fact.setHome(HouseHome.newBuilder().setHouse("h").addRegions("lon")));
      case SALT -> Stream.of(fact.setSalt(HouseSalt.newBuilder().setHouse("h").setSalt("s")));
      case REVOCATION ->
          Stream.of(
              fact.setRevocation(Revocation.newBuilder().setHouse("h").setName("eve").setAt(7)));
      case HOUSE_CHANGE ->
          Stream.of(
                  change(1).setAccounts(Endpoint.newBuilder().setUrl("u").setSecret("s")),
                  change(2).setWebhook(Webhook.newBuilder().setId("crm").addTypes("closed")),
                  change(3).setBidder(HouseBidder.newBuilder().setBidder("ben").setErases(true)))
              .map(change -> fact.clone().setHouseChange(change));
      case BODY_NOT_SET -> Stream.empty();
    };
  }

  private static HouseChange.Builder change(int revision) {
    return HouseChange.newBuilder().setHouse("h").setKey("k" + revision).setRevision(revision);
  }
}
