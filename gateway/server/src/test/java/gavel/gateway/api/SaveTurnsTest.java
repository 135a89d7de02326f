package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.auth.Role;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SaveTurnsTest extends ApiFixture {
  private static final String TERMS = "{'title':'T','currency':'GBP','kind':'live'}";
  private static final String LARGE =
      "{\"title\":\"T\",\"opening\":1,\"description\":\"" + "語".repeat(20_000) + "\"}";

  private final List<String> answers = new ArrayList<>();

  @BeforeEach
  void openSale() {
    put(SALE, admin, TERMS).is(201);
  }

  @Test
  void aBurstIsSavedWholeByLedgersThatKeepUp() {
    flood(100);
    ledger.pass(3_000);
    assertThat(answers).hasSize(100).allMatch(it -> it.startsWith("201"));
  }

  @Test
  void littleOfAFloodReachesLedgersThatAreBehind() {
    ledger.shardMute = true;
    flood(100);
    ledger.pass(3_000);
    assertThat(answers).hasSize(100);
    assertThat(answers).filteredOn(it -> it.contains("overloaded")).hasSizeGreaterThan(80);
  }

  @Test
  void anotherHouseAndShortSavesDoNotWait() {
    String south = token("south", "sam", Role.ADMIN);
    put("/v1/sales/t", south, TERMS).is(201);
    for (int turn = 0; turn < 2; turn++) {
      gateway.saveTurns().take(ledger, "h", 1 << 20, _ -> {}, () -> {});
    }
    put("/v1/sales/t/lots/1", south, LARGE).is(201);
    put(LOT, admin, "{'title':'T','opening':1}").is(201);
    put(LOT, admin, LARGE).is(503, "code=overloaded");
  }

  @Test
  void anEditWaitsForItsTurnUnparsedAsASaveDoes() {
    put(LOT, admin, "{'title':'T','opening':1}").is(201);
    gateway.saveTurns().take(ledger, "h", 1 << 20, _ -> {}, () -> {});
    gateway.saveTurns().take(ledger, "h", 1 << 20, _ -> {}, () -> {});
    post(LOT + "/edit", admin, "{'images':[" + "[],".repeat(5000) + "[]]}")
        .is(503, "code=overloaded");
  }

  private void flood(int saves) {
    for (int lot = 0; lot < saves; lot++) {
      var request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.PUT,
              SALE + "/lots/" + lot,
              Unpooled.copiedBuffer(LARGE, UTF_8));
      request.headers().set("Authorization", "Bearer " + admin);
      gateway.handle(
          request,
          () -> this,
          () -> true,
          answer -> answers.add(answer.status().code() + answer.content().toString(UTF_8)));
      request.release();
    }
  }
}
