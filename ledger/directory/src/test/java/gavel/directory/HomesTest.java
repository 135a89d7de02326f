package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.directory.Placement.Health;
import gavel.directory.ToyCluster.Group;
import gavel.ports.Link;
import gavel.ports.Region;
import gavel.ports.Release;
import gavel.protocol.ProfilePlaces;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.BroadcasterPool;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.Policy;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.Steer;
import gavel.protocol.directory.Targets;
import gavel.protocol.wire.Located;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class HomesTest {
  /** Each node's cell and region. */
  private static final String TWO_CELLS = "l/lon l/lon l/lon h/hkg h/hkg h/hkg";

  private static final String WORLD = "w/lon w/lon w/lon w/nyc w/nyc w/nyc w/hkg w/hkg w/hkg";

  private ToyCluster cluster = new ToyCluster(1, 1, 1);

  private void start(int replicas, int nodes, String layout) {
    found(replicas, layout);
    cluster.add(nodes - replicas);
    cluster.run(180_000);
  }

  private void found(int replicas, String layout) {
    List<String> places = List.of(layout.split(" ", -1));
    cluster =
        new ToyCluster(
            replicas,
            replicas,
            3,
            i -> places.get(i).substring(0, 1),
            i -> places.get(i).substring(2));
    cluster.setFormat(Release.FORMAT);
  }

  private Answer setHome(String house, String... regions) {
    var home = HouseHome.newBuilder().setHouse(house).addAllRegions(List.of(regions));
    return cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setSetHome(home));
  }

  private Group place(String house, String sale, String... home) {
    Located located = cluster.locate(0, sale, true, house, home);
    assertThat(located.getStatus()).as(located.getRefusal()).isEqualTo(Located.Status.FOUND);
    return cluster.group(located.getShard());
  }

  private List<Group> placeMany(String house) {
    return IntStream.range(0, 16).mapToObj(n -> place(house, house + n)).toList();
  }

  private String regionOf(String node) {
    return cluster.node(node).settings.region().name();
  }

  private List<String> regionsOf(Group group) {
    return group.voters.stream().map(this::regionOf).sorted().toList();
  }

  @Test
  void noSaleLiesOutsideItsHomeHoweverIdleOtherCellsAre() {
    start(3, 6, TWO_CELLS);
    assertThat(placeMany("homeless")).anyMatch(group -> regionsOf(group).contains("hkg"));
    assertThat(setHome("vey", "lon").getHome().getRegionsList()).containsExactly("lon");
    assertThat(placeMany("vey")).flatMap(this::regionsOf).containsOnly("lon");
    assertThat(regionsOf(place("vey", "jade", "hkg"))).containsOnly("hkg");
    assertThat(setHome("vey", "lon").hasHome()).isTrue();
  }

  @Test
  void aHomeThatNoShardFitsIsRefused() {
    start(3, 6, TWO_CELLS);
    assertThat(setHome("vey", "nyc").getDetail()).isEqualTo("no_place_at_home");
    assertThat(setHome("vey", "lon", "nyc", "hkg").getDetail()).isEqualTo("no_place_at_home");
    assertThat(cluster.locate(0, "s", true, "vey", "nyc").getRefusal())
        .isEqualTo("no_place_at_home");
    assertThat(cluster.locate(0, "s", false).getStatus()).isEqualTo(Located.Status.NO_SUCH_SALE);
  }

  @Test
  void aClusterThatIsFormingRefusesNoHomeThatItWillHave() {
    found(3, TWO_CELLS);
    cluster.run(10_000);
    // Hong Kong's nodes come one by one, and then its first shards are made.
    for (int node = 0; node < 3; node++) {
      assertThat(setHome("vey", "hkg").getStatus()).isEqualTo(Answer.Status.UNAVAILABLE);
      assertThat(cluster.locate(0, "s", true, "astor", "hkg").getRefusal()).isEmpty();
      cluster.add(1);
      cluster.run(15_000);
    }
    assertThat(setHome("vey", "hkg").hasHome()).isTrue();
    assertThat(regionsOf(place("vey", "jade"))).containsOnly("hkg");
  }

  @Test
  void aWholeCellWithinAHomeIsAPlaceToComeHoweverLongItsShardsTake() {
    List<Placement.Member> nodes =
        Stream.of("a", "b", "c")
            .map(it -> new Placement.Member(it, it, "hkg", "h", Health.SILENT, false, false, false))
            .toList();
    Policy policy = Policy.newBuilder().setReplicas(3).build();
    assertThat(new Cells(policy, nodes).anyLiesWithin(List.of("hkg"))).isTrue();
    assertThat(new Cells(policy, nodes.subList(0, 2)).anyLiesWithin(List.of("hkg"))).isFalse();
    assertThat(new Cells(policy, nodes).anyLiesWithin(List.of("hkg", "lon", "nyc"))).isFalse();
  }

  @Test
  void aCellThatSpansRegionsIsNoPromiseOfAPlaceInOne() {
    start(3, 9, WORLD);
    assertThat(setHome("vey", "lon").getDetail()).isEqualTo("no_place_at_home");
  }

  @Test
  void nothingThatLiesElsewhereIsTakenToBeAtHome() {
    start(3, 6, TWO_CELLS);
    place("other", "jade", "hkg");
    assertThat(setHome("other", "lon").getDetail()).isEqualTo("placed_elsewhere");
    assertThat(cluster.locate(0, "jade", true, "other", "lon").getRefusal())
        .isEqualTo("placed_elsewhere");
    // The other house may never create the sale whose id it has placed.
    setHome("vey", "lon");
    assertThat(cluster.locate(0, "jade", true, "vey").getRefusal()).isEqualTo("placed_elsewhere");
  }

  @Test
  void fiveReplicasLieTwoTwoAndOneAndEachHouseHasItsOwnersAtHome() {
    start(5, 9, WORLD);
    setHome("vey", "lon", "nyc", "hkg");
    setHome("astor", "nyc", "lon", "hkg");
    List<Group> london = placeMany("vey");
    List<Group> newYork = placeMany("astor");
    cluster.run(3 * Planner.QUIET_MILLIS);
    assertThat(cluster.saleGroups())
        .allMatch(group -> regionsOf(group).stream().distinct().count() == 3);
    assertThat(london).extracting(group -> regionOf(group.leader)).containsOnly("lon");
    assertThat(newYork).extracting(group -> regionOf(group.leader)).containsOnly("nyc");
  }

  @Test
  void ownersReturnHomeAfterTheirRegionWasLost() {
    start(3, 3, "w/lon w/nyc w/hkg");
    setHome("vey", "lon", "nyc", "hkg");
    List<Group> groups = placeMany("vey");
    cluster.node(0).kill();
    cluster.run(10_000);
    assertThat(groups).extracting(group -> regionOf(group.leader)).doesNotContain("lon");
    cluster.node(0).start();
    cluster.run(2 * Planner.QUIET_MILLIS);
    assertThat(groups).extracting(group -> regionOf(group.leader)).containsOnly("lon");
  }

  @Test
  void noReplicaLeavesItsHomeForBalanceOrForARepair() {
    start(3, 4, "w/lon w/nyc w/hkg w/hkg w/syd w/syd");
    setHome("vey", "lon", "nyc", "hkg");
    List<Group> groups = placeMany("vey");
    cluster.add(2);
    cluster.run(120_000);
    cluster.node(1).kill();
    cluster.run(300_000);
    assertThat(groups).allMatch(group -> regionsOf(group).equals(List.of("hkg", "hkg", "lon")));
  }

  @Test
  void aShardGetsNoSaleThatMustOutlastARegionUntilItsVotersDo() {
    start(3, 3, "w/lon w/lon w/nyc w/hkg");
    Group early = place("early", "early");
    cluster.add(1);
    cluster.node(3).catchUpMillis = 20_000;
    cluster.runUntil(120_000, () -> early.learnersCurrentAt.size() == 1);
    assertThat(setHome("early", "lon", "nyc", "hkg").getStatus())
        .isEqualTo(Answer.Status.UNAVAILABLE);
    for (int i = 0; i < 60; i++, cluster.run(1000)) {
      Located located = cluster.locate(0, "s" + i, true, "vey", "lon", "nyc", "hkg");
      if (located.getStatus() == Located.Status.FOUND) {
        assertThat(regionsOf(cluster.group(located.getShard())))
            .containsExactly("hkg", "lon", "nyc");
      }
    }
    assertThat(setHome("early", "lon", "nyc", "hkg").hasHome()).isTrue();
    place("vey", "last", "lon", "nyc", "hkg");
  }

  /** As a restore leaves them: on whichever nodes it was given, and with no cell. */
  private Group restore(List<String> voters, String... home) {
    int id = cluster.groups.size();
    var create =
        Change.Assign.newBuilder().setShard(id).addAllWanted(voters).addAllHome(List.of(home));
    var members = Change.Membership.newBuilder().setShard(id).setIndex(1).addAllVoters(voters);
    voters.forEach(name -> cluster.node(name).found(id, voters));
    Stream.of(Change.newBuilder().setCreate(create), Change.newBuilder().setMembership(members))
        .map(change -> change.build().toByteString())
        .forEach(change -> cluster.node(cluster.group(0).leader).propose(change, _ -> {}));
    cluster.run(100);
    return cluster.group(id);
  }

  @Test
  void aRestoredShardIsCopiedOnlyIntoItsHomeAndThenLeavesTheRest() {
    start(3, 3, "h/hkg h/hkg h/hkg l/lon l/lon l/lon w/lon w/nyc w/hkg");
    List<String> hongKong = List.copyOf(cluster.nodes.keySet());
    Group fromBackup = restore(hongKong.subList(0, 1), "lon");
    Group fromArchive = restore(hongKong, "lon");
    Group spanning = restore(hongKong.subList(0, 1), "lon", "nyc", "hkg");
    cluster.run(60_000);
    assertThat(fromBackup.voters).hasSize(1);

    cluster.add(6);
    cluster.run(600_000);
    assertThat(regionsOf(fromBackup)).containsExactly("lon", "lon", "lon");
    assertThat(regionsOf(fromArchive)).containsExactly("lon", "lon", "lon");
    assertThat(spanning.voters).containsExactly("n0006", "n0007", "n0008");
  }

  @Test
  void aShardThatARestoreLeftAbroadTakesNoSaleOfThatRegion() {
    start(3, 3, "h/hkg h/hkg h/hkg");
    int abroad = cluster.groups.size();
    restore(List.copyOf(cluster.nodes.keySet()), "lon");
    var sale = SalePlacement.newBuilder().setSale("jade").setHouse("vey").setShard(abroad);
    Change admit = Change.newBuilder().setAdmit(sale.addHome("hkg")).build();
    cluster.node(cluster.group(0).leader).propose(admit.toByteString(), _ -> {});
    cluster.run(1000);
    assertThat(cluster.locate(0, "jade", false).getStatus()).isEqualTo(Located.Status.NO_SUCH_SALE);
  }

  @Test
  void aHouseMakesSalesThoughARepairHasEndedItsSpread() {
    start(3, 4, "w/lon w/nyc w/hkg w/lon");
    setHome("vey", "lon", "nyc", "hkg");
    placeMany("vey");
    cluster.node(2).kill();
    cluster.run(300_000);
    assertThat(regionsOf(place("vey", "later"))).containsExactly("lon", "lon", "nyc");
  }

  @Test
  void aDeletedDraftBindsNoHomeThoughASaleBesideItDoes() {
    start(3, 6, TWO_CELLS);
    for (String house : List.of("vey", "ash")) {
      String draft = house + "-trial";
      place(house, draft, "hkg");
      assertThat(setHome(house, "lon").getDetail()).isEqualTo("placed_elsewhere");
      var deleted = SalePlacement.newBuilder().setSale(draft).setHouse(house).setFinished(true);
      cluster.sales.put(draft, deleted.setDiscarded(true).build());
    }
    place("ash", "real", "hkg");
    cluster.run(5_000);
    assertThat(setHome("vey", "lon").hasHome()).isTrue();
    assertThat(setHome("ash", "lon").getDetail()).isEqualTo("placed_elsewhere");
  }

  @Test
  void aHousesProfilesAreNotCountedAsASale() {
    start(3, 3, "l/lon l/lon l/lon");
    place("vey", "evening");
    place("vey", ProfilePlaces.of("vey"));
    var all = Pull.getDefaultInstance().toByteString();
    Facts facts = DirectoryRecords.parse(Facts.parser(), cluster.directory.query(all));
    assertThat(Recoveries.shards(facts.getFactsList()).stream().mapToInt(Shards::salesIn).sum())
        .isOne();
  }

  /** No shard here ever makes the sale, as when its sender gives up after a 503. */
  @Test
  @Tag("known-limit")
  void anIdThatWasOnlyPlacedStillBindsItsHousesHome() {
    start(3, 6, TWO_CELLS);
    place("vey", "never-made", "hkg");
    assertThat(setHome("vey", "lon").getDetail()).isEqualTo("placed_elsewhere");
  }

  @Test
  void aClusterWithoutRegionsRepairsItAnywhere() {
    start(3, 3, "a/ a/ a/");
    Group restored = restore(List.of("n0000"), "lon");
    cluster.run(60_000);
    assertThat(restored.voters).hasSize(3);
  }

  @Test
  void clientsAreSteeredToTheirOwnRegionWhileItHasAGateway() {
    start(3, 6, TWO_CELLS);
    place("vey", "evening", "lon");
    for (String region : List.of("lon", "hkg")) {
      var offer =
          GatewayOffer.newBuilder()
              .setCell(region.substring(0, 1))
              .setRegion(region)
              .setCapacity(9000)
              .setPlaces(9000);
      cluster.ask(
          0, Link.Role.GATEWAY, Ask.newBuilder().setOffer(offer.setName(region).setUrl(region)));
      offer.clearUrl().setName("b-" + region).setBroadcasterUrl("b-" + region);
      cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setOffer(offer));
    }
    cluster.run(300);
    Steer.Builder steer = Steer.newBuilder().setSale("evening");
    assertThat(targets(steer.setRegion("hkg")).getTargetsList())
        .extracting(Targets.Target::getUrl)
        .containsExactly("hkg");
    assertThat(targets(steer.setRegion("nyc")).getTargetsList())
        .extracting(Targets.Target::getUrl)
        .containsExactly("lon");
    assertThat(targets(steer.setRegion("hkg").setPool(true)).getPool().getMembersList())
        .extracting(BroadcasterPool.Member::getUrl)
        .containsExactly("b-hkg");
  }

  private Targets targets(Steer.Builder steer) {
    return cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setSteer(steer)).getTargets();
  }

  @Test
  void aNodeCannotTakeItsReplicasToAnotherRegion() {
    start(3, 6, TWO_CELLS);
    cluster.node(4).restartIn("h", Region.named("lon"));
    assertThatThrownBy(() -> cluster.run(60_000)).hasMessageContaining("is in region hkg for good");
  }

  private Answer setHomeUnder(String key, String... regions) {
    var home = HouseHome.newBuilder().setHouse("vey").addAllRegions(List.of(regions));
    home.addKeyedBuilder().setBy("al").setKey(key).addAllRegions(List.of(regions));
    return cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setSetHome(home));
  }

  @Test
  void aLateRetryEndsNoHome() {
    start(3, 6, TWO_CELLS);
    assertThat(setHomeUnder("first").hasHome()).isTrue();
    assertThat(setHomeUnder("second", "lon").hasHome()).isTrue();

    Answer retry = setHomeUnder("first");
    assertThat(retry.hasHome()).isTrue();
    assertThat(retry.getHome().getRegionsList()).isEmpty();
    assertThat(setHomeUnder("first", "hkg").getDetail()).isEqualTo("key_reused");
    Answer read = cluster.ask(0, Link.Role.GATEWAY, Ask.newBuilder().setReadHome("vey"));
    assertThat(read.getHome().getRegionsList()).containsExactly("lon");
  }
}
