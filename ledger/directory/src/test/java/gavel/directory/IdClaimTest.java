package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.HouseIds;
import gavel.protocol.directory.HouseIds.Provider;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class IdClaimTest {
  private final ToyCluster cluster = new ToyCluster(3, 3, 1);

  @BeforeEach
  void recordTwoProviders() {
    cluster.nodes.values().forEach(node -> node.agent.setFormat(Release.FORMAT));
    cluster.run(30_000);
    assertThat(claim("north", listed("old", ""), listed("shop", "shop|"))).isEmpty();
  }

  @Test
  void noProviderTakesOverAnothersIdsByItsPlaceInTheList() {
    assertThat(claim("north", listed("shop", ""))).contains("shop", "old", "ids=");
    assertThat(claim("north", listed("shop", ""), listed("old", "old|"))).isNotEmpty();
    assertThat(claim("north", listed("new", ""))).isNotEmpty();
    assertThat(claim("south", listed("shop", ""))).isEmpty();
  }

  @Test
  void anOperatorMayKeepAPrefixOrHandOneOn() {
    assertThat(claim("north", listed("shop", "shop|").setChosen(true))).isEmpty();
    assertThat(claim("north", listed("new", "").setChosen(true))).isEmpty();
    assertThat(claim("north", listed("new", ""), listed("club", "https://club|"))).isEmpty();
  }

  @Test
  void aGatewayIsToldThePrefixesOfDroppedProviders() {
    var dropped = listed("shop", "shop|").build();
    assertThat(answer("north", listed("old", "")).getIds().getProvidersList()).contains(dropped);
    assertThat(
            answer("north", listed("old", ""), listed("club", "https://club|"))
                .getIds()
                .getProvidersList())
        .contains(dropped);
  }

  @Test
  void aLaterPrefixCoversNobodysIds() {
    for (String covering : List.of("club-", "auth0|", "shop|x", "https://club")) {
      assertThat(claim("north", listed("club", covering).setChosen(true))).contains("a URL");
    }
    assertThat(claim("north", listed("club", "https://club|"))).isEmpty();
    assertThat(claim("north", listed("annex", "https://club|a").setChosen(true))).isNotEmpty();

    assertThat(claim("south", listed("shop", "shop-").setChosen(true))).isEmpty();
    assertThat(claim("south", listed("club", "club-").setChosen(true))).isEmpty();
  }

  @Test
  void aMistakenPrefixCanBeReleased() {
    var release = Ask.newBuilder();
    release.getReleasePrefixBuilder().setHouse("north").setPrefix("shop|");
    assertThat(cluster.ask(0, Link.Role.GATEWAY, release).getDetail()).contains("may not");
    assertThat(cluster.ask(0, Link.Role.TOOL, release).getStatus()).isEqualTo(Answer.Status.OK);
    cluster.run(1000);
    assertThat(answer("north", listed("old", "")).getIds().getProvidersList())
        .containsExactly(listed("old", "").build());
    assertThat(cluster.ask(0, Link.Role.TOOL, release).getDetail()).contains("has no prefix");
  }

  private static Provider.Builder listed(String issuer, String prefix) {
    return Provider.newBuilder().setIssuer(issuer).setPrefix(prefix);
  }

  private String claim(String house, Provider.Builder... providers) {
    return answer(house, providers).getIdsConflict();
  }

  private Answer answer(String house, Provider.Builder... providers) {
    var ids = HouseIds.newBuilder().setHouse(house);
    for (Provider.Builder provider : providers) {
      ids.addProviders(provider);
    }
    Answer answer = cluster.ask(0, Link.Role.TOOL, Ask.newBuilder().setClaimIds(ids));
    assertThat(answer.getStatus()).isEqualTo(Answer.Status.OK);
    return answer;
  }
}
