package gavel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a history says of who, and of what changed. */
class TrailApiTest extends HouseFixture {
  @Test
  void aSaveSaysWhatItChanged() {
    liveSale("");
    put(LOT, admin, "{'title':'Jug','opening':10000,'reserve':30000}").is(200);
    put(LOT, admin, "{'title':'Ewer','opening':10000,'description':'Chipped'}").is(200);
    assertThat(last(LOT + "/history").get("changes").toString().replace('"', '\''))
        .isEqualTo(
            "[{'field':'title','from':'Jug','to':'Ewer'},{'field':'reserve','from':30000,'to':null},"
                + "{'field':'description'}]");

    String terms = "{'title':'Evening','currency':'GBP','kind':'live',";
    put(SALE, admin, terms + "'registration':'approval'}").is(200);
    put(
            SALE,
            admin,
            terms + "'registration':'open','premium':[{'from':0,'bps':2500}],'default_limit':0}")
        .is(200);
    assertThat(last(SALE + "/history").get("changes").toString().replace('"', '\''))
        .isEqualTo(
            "[{'field':'registration','from':'approval','to':'open'},"
                + "{'field':'premium','from':[],'to':[{'from':0,'bps':2500}]},"
                + "{'field':'default_limit','from':null,'to':0}]");
  }

  @Test
  void aBidderIsNamedAsTheyAreNowAndOnlyOnRequest() {
    liveSale("");
    bid("ada", "k", "{'amount':10000,'kind':'max'}").is(201);
    put(SALE + "/bidders/ada", admin, "{'name':'Ada Byron','paddle':7}").is(200);
    get(LOT + "/history?names=true", admin).is(200, "events/1/name=Ada Byron", "events/1/paddle=7");
    assertThat(last(LOT + "/history").has("name")).isFalse();
    put(SALE + "/bidders/ada", admin, "{'clear_name':true}").is(200);
    assertThat(get(SALE + "/history?names=true", admin).text()).doesNotContain("Byron");
  }

  private JsonNode last(String history) {
    JsonNode events = get(history, admin).is(200).json().get("events");
    return events.get(events.size() - 1);
  }
}
