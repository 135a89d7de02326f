package gavel.accounts;

import static gavel.accounts.Samples.ANY_PORT;
import static gavel.accounts.Samples.OTHER_SECRET;
import static gavel.accounts.Samples.SECRET;
import static gavel.accounts.Samples.deliver;
import static gavel.accounts.Samples.patientSink;
import static gavel.accounts.Samples.sold;
import static gavel.ports.SettlementSink.Outcome.BOOKED;
import static gavel.ports.SettlementSink.Outcome.CONFLICT;
import static gavel.ports.SettlementSink.Outcome.FAILED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.ports.SettlementSink.Outcome;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Settlement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Booking, reports, and what the receiver refuses. */
class ReceiverTest extends ReceiverFixture {
  @Test
  void booksByDoubleEntry() throws Exception {
    assertThat(send(1, sold(1))).isEqualTo(BOOKED);
    assertThat(send(1, sold(2).setBuyer("bob"))).isEqualTo(BOOKED);
    assertThat(balances())
        .isEqualTo(
            Map.of(
                "buyer:ann",
                12_880L,
                "buyer:bob",
                12_880L,
                "sellers",
                -20_000L,
                "premium",
                -4_800L,
                "tax",
                -960L));
  }

  @Test
  void aCancellationReversesTheChargeAndReadsBackWithItsConsignor() throws Exception {
    var sold = sold(1).setConsignor("V7");
    var cancelled = sold.clone().setId("cancel").setAdjusts(sold.getId()).setSequence(2);
    cancelled.clearBuyer().clearPaddle().clearHammer().clearPremium().clearTax().clearTotal();
    assertThat(send(1, sold)).isEqualTo(BOOKED);
    assertThat(send(1, cancelled)).isEqualTo(BOOKED);
    assertThat(balances()).isEmpty();
    assertThat(report("adjustments").at("/adjustments/0/outcome").asString())
        .isEqualTo("cancelled");
    assertThat(Bookings.read(data)).containsExactly(sold.build(), cancelled.build());
  }

  @Test
  void otherChargesHaveTheirOwnAccountsAndReadBack() throws Exception {
    var sold = sold(1);
    sold.addLinesBuilder().setCode("premium").setTitle("Premium").setAmount(2_000);
    sold.addLinesBuilder().setCode("royalty").setTitle("Royalty").setAmount(400);
    sold.addLinesBuilder().setCode("tax").setTitle("Tax").setAmount(480);
    assertThat(send(1, sold.clone().removeLines(1))).isNotEqualTo(BOOKED);
    assertThat(send(1, sold)).isEqualTo(BOOKED);
    assertThat(balances())
        .containsEntry("premium", -2_000L)
        .containsEntry("charge:royalty", -400L)
        .containsEntry("buyer:ann", 12_880L);
    assertThat(Bookings.read(data)).containsExactly(sold.build());
  }

  @Test
  void aBalanceMayPassSixtyFourBits() throws Exception {
    long hammer = Long.MAX_VALUE - 1;
    for (int lot = 1; lot <= 3; lot++) {
      var charge = sold(lot).setHammer(hammer).setPremium(0).setTax(0).setTotal(hammer);
      assertThat(send(1, charge)).isEqualTo(BOOKED);
    }
    assertThat(report("balances").findValuesAsString("balance"))
        .contains("27670116110564327418", "-27670116110564327418");
  }

  @Test
  void booksAnUnsoldLotWithNoBuyerAndNoMoney() throws Exception {
    var passed = sold(1).setOutcome(LotStatus.PASSED).clearBuyer().clearPaddle();
    assertThat(send(1, passed.setHammer(0).setPremium(0).setTax(0).setTotal(0))).isEqualTo(BOOKED);
    assertThat(report("settlements").get("settlements").get(0).get("buyer").isNull()).isTrue();
    assertThat(balances()).isEmpty();
  }

  @Test
  void aDifferentBodyUnderAKnownIdIsKeptForStaffAndNotBooked() throws Exception {
    send(1, sold(1));
    assertThat(send(2, sold(1).setBuyer("bob"))).isEqualTo(CONFLICT);
    assertThat(send(2, sold(1).setBuyer("bob"))).isEqualTo(CONFLICT);
    assertThat(balances()).containsKey("buyer:ann").doesNotContainKey("buyer:bob");
    assertThat(report("conflicts").findValuesAsString("buyer")).containsExactly("bob");
  }

  @Test
  void anAdjustmentReversesWhatAnEarlierReleasePosted() throws Exception {
    assertThat(send(1, sold(1))).isEqualTo(BOOKED);
    try (var books = SqliteDatabase.open(data)) {
      books.update("UPDATE postings SET account = 'fees' WHERE account = 'premium'");
    }
    assertThat(send(1, sold(2).setAdjusts("st_1"))).isEqualTo(BOOKED);
    assertThat(balances()).containsEntry("premium", -2_400L);
    assertThat(balances().getOrDefault("fees", 0L)).isZero();
  }

  /** Every text is at its limit, in the character that takes most bytes there. */
  @Test
  void theLongestSettlementThatTheRulesAllowIsBooked() throws Exception {
    String widest = "\uD83D\uDE00";
    String escaped = "\u0001";
    String id = widest.repeat(128);
    Settlement.Builder longest =
        sold(2).setAdjusts("st_1").setHouse(id).setSale(id).setLot(id).setBuyer(id);
    longest.setConsignor(escaped.repeat(1000));
    longest.addLinesBuilder().setCode("premium").setTitle(escaped.repeat(60)).setAmount(1_200);
    for (int i = 0; i < 12; i++) {
      longest
          .addLinesBuilder()
          .setCode("c".repeat(30) + i)
          .setTitle(escaped.repeat(60))
          .setAmount(100);
    }
    longest.addLinesBuilder().setCode("tax").setTitle(escaped.repeat(60)).setAmount(480);
    for (int i = 0; i < 10; i++) {
      longest.addMetadata(widest.repeat(60) + ": " + widest.repeat(200));
    }
    assertThat(send(1, longest)).isEqualTo(BOOKED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
  void theLastAdjustmentStandsInWhateverOrderTheyArrive(String order) throws Exception {
    var charges =
        List.of(
            sold(1),
            sold(2).setAdjusts("st_1").setBuyer("bob"),
            sold(3).setAdjusts("st_1").setBuyer("cy").setHammer(20_000).setTotal(22_880));
    for (char index : (order + order).toCharArray()) {
      assertThat(send(1, charges.get(index - '0'))).isEqualTo(BOOKED);
    }
    assertThat(balances())
        .isEqualTo(
            Map.of("buyer:cy", 22_880L, "sellers", -20_000L, "premium", -2_400L, "tax", -480L));
    assertThat(ids("settlements")).containsExactly("st_1");
    assertThat(ids("adjustments")).containsExactlyInAnyOrder("st_2", "st_3");
  }

  @Test
  void racingCopiesAreEachBookedOnceAndListedInPages() throws Exception {
    assertThat(send(1, sold(9999).setHouse("south").setSale("other"))).isEqualTo(BOOKED);
    int lots = Reports.PAGE + 50;
    var inFlight = new Semaphore(200);
    var outcomes = new ArrayList<CompletableFuture<Outcome>>();
    for (int i = 0; i < 2 * lots; i++) {
      inFlight.acquire();
      outcomes.add(deliver(sink, 1, 1, sold(i / 2)).whenComplete((_, _) -> inFlight.release()));
    }
    assertThat(outcomes.stream().map(CompletableFuture::join)).containsOnly(BOOKED);

    JsonNode first = report("settlements");
    assertThat(first.get("next").asString()).as("counts no other house's").isEqualTo("n1000");
    JsonNode last =
        read("/v1/settlements?sale=spring&after=" + first.get("next").asString(), "north");
    var ids = new ArrayList<>(first.findValuesAsString("id"));
    ids.addAll(last.findValuesAsString("id"));
    assertThat(ids).hasSize(lots).doesNotHaveDuplicates();
    assertThat(last.get("next").isNull()).isTrue();
    assertThat(balances()).containsEntry("buyer:ann", lots * 12_880L);
  }

  @Test
  void strangersAtTheLimitOfConnectionsGiveWayToALedger() throws Exception {
    int limit = 8;
    receiver.close();
    receiver =
        new Receiver(
            ANY_PORT, null, data, new Signatures(List.of(SECRET)), "", (token, _) -> token, limit);
    List<Socket> strangers = new ArrayList<>();
    try (var ledger = patientSink(url("/v1/settlements"), SECRET)) {
      for (int i = 0; i < 3 * limit; i++) {
        var stranger = new Socket(InetAddress.getLoopbackAddress(), receiver.address().getPort());
        strangers.add(stranger);
        stranger
            .getOutputStream()
            .write("GET /healthz HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        assertThat(stranger.getInputStream().read()).isEqualTo('H');
      }

      assertThat(deliver(ledger, 1, 1, sold(1)).get()).isEqualTo(BOOKED);

      for (Socket stranger : strangers.subList(0, 2 * limit + 1)) {
        assertThat(stranger.getInputStream().readAllBytes())
            .asString()
            .endsWith("{\"status\":\"ok\"}");
      }
    } finally {
      for (Socket stranger : strangers) {
        stranger.close();
      }
    }
  }

  @Test
  void staffSeeOnlyTheirOwnHouse() throws Exception {
    send(1, sold(1));
    assertThat(read("/v1/settlements?sale=spring", "south").get("settlements")).isEmpty();
    assertThat(read("/v1/balances?sale=spring", "south").get("balances")).isEmpty();
    assertThat(call(HttpRequest.newBuilder(url("/v1/settlements?sale=spring"))).statusCode())
        .isEqualTo(401);
    assertThat(read("/v1/settlements?sael=spring", "north").get("code").asString())
        .isEqualTo("invalid");
  }

  @Test
  void acceptsANewSecretBesideTheOldButNotAlone() throws Exception {
    try (var stranger = patientSink(url("/v1/settlements"), OTHER_SECRET);
        var rotating = patientSink(url("/v1/settlements"), OTHER_SECRET, SECRET)) {
      assertThat(deliver(stranger, 1, 99, sold(1)).get()).isEqualTo(FAILED);
      assertThat(deliver(rotating, 1, 1, sold(2)).get()).isEqualTo(BOOKED);
    }
    assertThat(ids("settlements")).containsExactly("st_2");
  }

  @Test
  void answersAnAbsoluteTargetFromAClientThatHasHalfClosed() throws IOException {
    try (var socket = new Socket(receiver.address().getAddress(), receiver.address().getPort())) {
      socket.getOutputStream().write("GET http://books/healthz HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void hangsUpOnManyShortHeaders() {
    var request = HttpRequest.newBuilder(url("/healthz"));
    for (int line = 0; line < 200; line++) {
      request.header("h" + line, "x");
    }
    assertThatThrownBy(() -> call(request)).isInstanceOf(IOException.class);
  }

  @Test
  void aTokenAlteredOnTheWayFencesNobody() throws Exception {
    String body = AccountsJson.MAPPER.writeValueAsString(Charge.of(sold(1).build()));
    assertThat(call(signed(body).setHeader(Fence.HEADER, "shard=1, token=999")).statusCode())
        .isEqualTo(401);
    assertThat(call(signed(body)).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "null", "[]", "{", "{\"id\":\"st_1\"}"})
  void refusesASignedBodyThatIsNoSettlement(String body) throws Exception {
    assertThat(call(signed(body)).statusCode()).isEqualTo(400);
  }

  @Test
  void refusesAChargeThatDoesNotAddUp() throws Exception {
    assertThat(send(1, sold(1).setTotal(12_881))).isEqualTo(FAILED);
    assertThat(send(1, sold(1).clearBuyer())).isEqualTo(FAILED);
    assertThat(ids("settlements")).isEmpty();
  }
}
