package gavel.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reading a sale's terms, and the gateways to which its clients are steered. */
class SaleReadsTest extends GavelClientFixture {
  private final GavelClient client = client(Duration.ofMinutes(1), gateways.subList(0, 1));

  SaleReadsTest() throws IOException {}

  @Test
  void readsASalesTermsAndEditionAfterARetry() throws Exception {
    script.addAll(List.of(NO_QUORUM, WITHHOLD));
    var sale = threads.submit(() -> client.sale("spring sale"));
    stopwatch.passSleeps(1);
    answer(
        withheld.take(),
        200,
        """
        {"sale":"spring sale","house":"demo","title":"Spring","currency":"GBP","edition":42,
         "premium":[{"from":0,"bps":2500},{"from":45000000,"bps":2000}],"tax_bps":1750,
         "tax_codes":[{"code":"import","hammer_bps":500,"premium_bps":1900}],"current_lot":null}
        """);
    var premium = List.of(new Sale.Tier(0, 2500), new Sale.Tier(45_000_000, 2000));
    var codes = List.of(new Sale.TaxCode("import", 500, 1900));
    assertThat(sale.get())
        .isEqualTo(new Sale("spring sale", "Spring", "GBP", premium, 1750, codes, 42));
    assertThat(received).extracting(Received::path).containsOnly("/v1/sales/spring%20sale");
  }

  @Test
  void aMissingSaleIsAnErrorThatSaysWhy() throws Exception {
    script.add(WITHHOLD);
    var sale = threads.submit(() -> client.sale("sprung"));
    answer(withheld.take(), 404, "{\"code\":\"no_such_sale\"}");
    assertThatThrownBy(sale::get)
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("sprung", "no_such_sale");
  }

  @Test
  void aSteeredClientTriesTheSalesGatewayAndThenTheFirstClients() throws Exception {
    try (GavelClient steered = steer("{\"gateways\":[\"%s\"],\"weights\":[9000]}")) {
      script.addAll(List.of(NO_QUORUM, 201));
      var answer = threads.submit(() -> steered.bid("token", BID));
      stopwatch.passSleeps(1);
      assertThat(answer.get().status()).isEqualTo(201);
      assertThat(received).extracting(Received::port).containsExactly(port(1), port(0));
    }
  }

  @Test
  void aListWithoutWeightsSteersNobody() throws Exception {
    try (GavelClient steered = steer("{\"gateways\":[\"%s\"]}")) {
      script.add(201);
      steered.bid("token", BID);
      assertThat(received).extracting(Received::port).containsExactly(port(0));
    }
  }

  @Test
  void aSteeredClientOutlivesTheFirst() throws Exception {
    try (GavelClient steered = steer("{\"gateways\":[\"%s\"],\"weights\":[9000]}")) {
      client.close();
      script.add(201);
      assertThat(steered.bid("token", BID).status()).isEqualTo(201);
    }
  }

  /** Answers with this list, which names the gateway that the first client does not know. */
  private GavelClient steer(String listed) throws Exception {
    var steered = threads.submit(() -> client.steeredFor("arts & crafts"));
    HttpExchange question;
    do {
      question = questions.take();
    } while (question.getRequestURI().getRawQuery() == null);
    assertThat(question.getRequestURI().getRawQuery()).isEqualTo("sale=arts%20%26%20crafts");
    answer(question, 200, listed.formatted("http://localhost:" + port(1)));
    return steered.get();
  }

  private int port(int gateway) {
    return gateways.get(gateway).getAddress().getPort();
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
