package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.GatewayOffer;
import gavel.protocol.directory.Targets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Cells a to d have three gateways each, of 9,000 clients. */
class GatewaysTest {
  private final Map<String, GatewayOffer.Builder> offers = new TreeMap<>();

  GatewaysTest() {
    for (String cell : List.of("a", "b", "c", "d")) {
      for (String name : List.of(cell + 1, cell + 2, cell + 3)) {
        offers.put(
            name,
            GatewayOffer.newBuilder().setName(name).setCell(cell).setUrl(name).setCapacity(9000));
      }
    }
  }

  private Map<String, Integer> weights(String cell) {
    var open = offers.values().stream().map(it -> new Lending.Gateway(it.build(), 0)).toList();
    Map<String, Integer> weights = new TreeMap<>();
    for (Targets.Target target : Lending.targets(cell, open).getTargetsList()) {
      weights.put(target.getUrl(), target.getWeight());
    }
    return weights;
  }

  /** They come a thousand at a time, and share themselves out by the list, but for the sick. */
  private void arrive(String cell, int crowd, String... sick) {
    for (int come = 0; come < crowd; come += 1000) {
      Map<String, Integer> weights = weights(cell);
      weights.keySet().removeAll(List.of(sick));
      long total = weights.values().stream().mapToLong(weight -> weight).sum();
      offers.forEach(
          (name, offer) ->
              offer.setClients(
                  offer.getClients() + (int) (1000L * weights.getOrDefault(name, 0) / total)));
    }
  }

  private List<String> used() {
    return offers.values().stream()
        .filter(it -> it.getClients() > 0)
        .map(it -> it.getName())
        .toList();
  }

  @Test
  void aCrowdSpreadsOnlyAsFarAsItMustAndDrawsBack() {
    arrive("b", 7000);
    assertThat(used()).containsExactly("b1", "b2", "b3");
    arrive("b", 7000);
    assertThat(used()).containsExactly("b1", "b2", "b3", "c1", "c2", "c3");
    assertThat(offers.values()).allMatch(offer -> offer.getClients() < offer.getCapacity());
    assertThat(weights("c").keySet())
        .as("the lender need not borrow")
        .allMatch(it -> it.startsWith("c"));

    offers.values().forEach(offer -> offer.setClients(offer.getClients() / 2));
    assertThat(weights("b")).containsOnlyKeys("b1", "b2", "b3");
  }

  @Test
  void aCrowdLargerThanTheClusterReachesEveryGateway() {
    arrive("a", 200_000);
    assertThat(offers.values())
        .allMatch(offer -> offer.getClients() > 14_000 && offer.getClients() < 20_000);
  }

  @Test
  void aFastCellIsNotFilledBeyondItsPlacesWhileSlowOnesHaveSome() {
    offers.forEach(
        (name, offer) -> offer.setPlaces(19_000).setCapacity(name.startsWith("a") ? 15_000 : 5000));
    arrive("a", 144_000);
    assertThat(offers.values()).allMatch(it -> it.getClients() > 9000 && it.getClients() < 18_000);
  }

  @Test
  void aGatewayThatKeepsNoClientsDoesNotHideThatItsCellIsFull() {
    offers.forEach(
        (name, offer) ->
            offer
                .setPlaces(19_000)
                .setCapacity(19_000)
                .setClients(name.startsWith("a") ? 0 : 12_000));
    arrive("a", 50_000, "a1");
    assertThat(offers.values()).allMatch(it -> it.getClients() < 18_000);
  }

  @Test
  void aStandInGetsFewClientsWhileTheCellHasRoom() {
    var clients = Map.of("a1", 8000, "a2", 2650, "a3", 2650);
    offers.forEach((name, it) -> it.setPlaces(9000).setClients(clients.getOrDefault(name, 5000)));
    assertThat(weights("a")).isEqualTo(Map.of("a1", 1, "a2", 5000, "a3", 5000, "b1", 90));
  }

  @Test
  void aSlowCellLendsWhenTheFastOnesAreOutOfPlaces() {
    offers.values().forEach(it -> it.setPlaces(19_000).setCapacity(19_000).setClients(17_000));
    offers.values().stream()
        .filter(it -> it.getCell().equals("d"))
        .forEach(it -> it.setCapacity(6000).setClients(7000));
    assertThat(weights("a")).containsKeys("d1", "d2", "d3").doesNotContainKeys("b1", "c1");
  }

  @Test
  void aBusyClusterLetsACrowdInThroughEveryGatewayWithRoom() {
    offers.forEach((name, offer) -> offer.setClients(name.startsWith("a") ? 5000 : 4000));
    assertThat(weights("a")).hasSize(12);
  }

  @Test
  void weightsFollowRoomAndABalancersAreAdded() {
    offers.forEach((name, offer) -> offer.setUrl(name.matches("a[12]") ? "balancer" : name));
    offers.values().forEach(offer -> offer.setClients(1000));
    assertThat(weights("a")).isEqualTo(Map.of("balancer", 16_000, "a3", 8000));
  }

  @Test
  void aCellWithNoGatewayBorrowsTwoAndAShardWithNoCellHasAll() {
    assertThat(weights("e")).hasSize(2);
    assertThat(weights("")).hasSize(12);
  }

  @Test
  void twoCrowdsInOneCellFillAnIdleCellThoughNoGatewayIsNearItsCapacity() {
    for (int wave = 0; wave < 9; wave++) {
      List.of("a", "b", "b", "d").forEach(cell -> arrive(cell, 1000));
    }
    assertThat(offers.values()).allMatch(it -> it.getClients() > 2000 && it.getClients() < 3700);
  }
}
