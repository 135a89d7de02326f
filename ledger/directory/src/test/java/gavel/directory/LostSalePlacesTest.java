package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.MemoryStore;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.ShardRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A backup of a London house that had no sale yet, in a cluster with a node in each of two cities.
 */
class LostSalePlacesTest {
  private final List<Fact> facts = new ArrayList<>();

  LostSalePlacesTest() {
    add(Fact.newBuilder().setPolicy(Policy.newBuilder().setReplicas(1)));
    add(Fact.newBuilder().setHome(HouseHome.newBuilder().setHouse("vey").addRegions("lon")));
    for (String city : List.of("lon", "hkg")) {
      add(Fact.newBuilder().setNode(NodeRecord.newBuilder().setName(city).setRegion(city)));
    }
    shard(Shards.DIRECTORY, "lon");
  }

  @Test
  void itsSalesGoToAShardThatLayThereWhichIsThenBound() {
    shard(1, "hkg", "hkg");
    shard(2, "hkg");
    shard(3, "lon");
    var store = new MemoryStore();
    var directory = new DirectoryMachine(store);
    var changes =
        new ArrayList<>(
            Recoveries.rebuild(1, Instant.EPOCH, facts, Recoveries.NewCluster.on("hkg", "new")));
    var places = new LostSalePlaces(facts);
    List<String> sales = List.of("a", "b", "c");
    sales.forEach(sale -> changes.addAll(places.place(sale, "vey").changes()));
    directory.apply(0, 0, changes.stream().map(Change::toByteString).toList());

    var records = new DirectoryRecords(store);
    assertThat(sales)
        .map(it -> Objects.requireNonNull(records.sale(it)).getShard())
        .containsOnly(3);
    assertThat(Objects.requireNonNull(records.shard(3)).getHomeList()).containsExactly("lon");
  }

  @Test
  void aHouseWithNoHomeTakesEachShardInTurn() {
    shard(1, "hkg", "hkg");
    shard(2, "lon");
    var places = new LostSalePlaces(facts);
    assertThat(IntStream.range(0, 3).map(n -> places.place("s" + n, "any").shard()))
        .containsExactly(1, 2, 1);
  }

  @Test
  void noShardOfAnotherHomeIsBoundAgain() {
    shard(1, "hkg", "hkg");
    LostSalePlaces.Place place = new LostSalePlaces(facts).place("a", "vey");
    assertThat(place.isAtHome()).isFalse();
    assertThat(place.changes()).noneMatch(Change::hasBind);
  }

  private void shard(int id, String node, String... home) {
    var shard = ShardRecord.newBuilder().setShard(id).setState(ShardRecord.State.FORMED);
    add(Fact.newBuilder().setShard(shard.addWanted(node).addAllHome(List.of(home))));
  }

  private void add(Fact.Builder fact) {
    facts.add(fact.setRevision(facts.size() + 1).build());
  }
}
