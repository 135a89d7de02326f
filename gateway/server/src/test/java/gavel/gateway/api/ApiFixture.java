package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.BidRates;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Limits;
import gavel.gateway.admission.Workers;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.KeyWaitRoom;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.bids.BidEntry;
import gavel.gateway.config.Balancer;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.photographs.PhotographStore;
import gavel.gateway.signin.SignIns;
import gavel.ports.ObjectStore;
import gavel.routing.Router;
import gavel.routing.Steering;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The HTTP interface over a real router and the real rules, in simulated time. Every answer that a
 * test gets, and every body that was taken, is checked against the OpenAPI document.
 */
class ApiFixture {
  static final long CLIENT_BYTES = 1 << 30;

  ClientMemory clientMemory = new ClientMemory(CLIENT_BYTES);
  CallMemory memory = new CallMemory(CLIENT_BYTES, clientMemory);
  boolean awaited = true;

  static final String NOBODY = "";
  static final String SALE = "/v1/sales/s";
  static final String LOT = SALE + "/lots/1";
  static final String IN_A_MINUTE = InMemoryLedger.START.plusSeconds(60).toString();

  static final List<String> SECRETS = List.of("a secret of more than thirty-two bytes");

  final InMemoryLedger ledger = new InMemoryLedger();
  final Tokens tokens =
      new Tokens(SECRETS, List.of(), () -> Instant.ofEpochMilli(ledger.wallMillis()));
  final String admin = token("h", "ann", Role.ADMIN);
  List<HouseSignIn> signIns = List.of();
  @Nullable ObjectStore photographs;
  Object countedAgainst = new Client.Network(1);
  Api.Lane gateway = gateway(false);

  record Reply(int status, HttpHeaders headers, String text) {
    JsonNode json() {
      return JsonMapper.shared().readTree(text);
    }

    /** Asserts the status, and the values at some paths, such as {@code "lots/0/price=100"}. */
    Reply is(int expected, String... facts) {
      assertThat(status).as(text).isEqualTo(expected);
      for (String fact : facts) {
        String[] sides = fact.split("=", 2);
        JsonNode value = json().at("/" + sides[0]);
        assertThat(value.isString() ? value.asString() : value.toString())
            .as("%s in %s", sides[0], text)
            .isEqualTo(sides[1]);
      }
      return this;
    }

    void refuses(int expected, String code, String words) {
      assertThat(is(expected, "code=" + code).json().get("detail").asString()).contains(words);
    }
  }

  /** Where files are read. */
  Executor fileReaders = job -> this.ledger.execute(job);

  /** Where the store of photographs, providers and mail servers are called. */
  Executor outsideCalls = job -> this.ledger.execute(job);

  private Workers outsideCallers() {
    return new Workers(job -> outsideCalls.execute(job), 24, 16);
  }

  /** Takes all the room that a house's staff can have. */
  final CallMemory.Reservation reserveAll(String house) {
    var all = memory.new Reservation(new CallMemory.Account(house, false));
    for (long step = CLIENT_BYTES; step > 0; ) {
      step = all.take(step) ? step : step / 2;
    }
    return all;
  }

  final Api.Lane gateway(boolean demo) {
    return gateway(demo, tokens);
  }

  final Api.Lane gateway(boolean demo, Tokens tokens) {
    List<String> seeds = List.of(InMemoryLedger.NODE.getAddress());
    var config =
        new GatewayConfig(
            "gateway-1",
            "",
            "",
            "",
            InetSocketAddress.createUnresolved("memory", 0),
            seeds,
            SECRETS,
            "",
            SECRETS,
            List.of(),
            signIns,
            1,
            null,
            true,
            demo,
            List.of("https://other.example"),
            Limits.DEFAULT,
            Balancer.NONE,
            photographs);
    var router = new Router(ledger, ledger, seeds);
    var bidRates = new BidRates(config.limits().bidsPerSecond(), config.selfMade(), ledger::nanos);
    return new Api.Lane(
        config,
        tokens,
        bidRates,
        new BidEntry(router, tokens, bidRates),
        new Workers(ledger::execute, 2, 2),
        new Workers(job -> fileReaders.execute(job), 3, 2),
        memory,
        new SaveTurns(),
        new CommonReads(ledger),
        new SignIns(signIns, _ -> outsideCallers(), ledger::nanos),
        new PhotographStore(photographs, outsideCallers(), outsideCallers()),
        new KeyWait(ledger, router, tokens, new KeyWaitRoom(Api.KEY_WAIT_BYTES)),
        router,
        new Steering(ledger, router, "", "", 1),
        ledger);
  }

  final boolean holdsUpCloses() {
    return ledger.watermark.hasLocating() || ledger.watermark.getUnroutedCount() > 0;
  }

  final String token(String house, String name, Role role) {
    return tokens.issue(house, name, role, Duration.ofHours(1));
  }

  String bidder(String name) {
    return token("h", name, Role.BIDDER);
  }

  /** Sale s with open registration, and lot 1, which opens at 100.00 and ends in a minute. */
  void timedSale(String moreTerms) {
    put(SALE, admin, "{'title':'T','currency':'GBP','registration':'open'" + moreTerms + "}")
        .is(201);
    put(LOT, admin, "{'title':'Vase','opening':10000,'ends_at':'" + IN_A_MINUTE + "'}").is(201);
  }

  Reply get(String uri, String token) {
    return send("GET", uri, token, "");
  }

  /** Bodies are written with single quotes. */
  Reply put(String uri, String token, String body) {
    return send("PUT", uri, token, body.replace('\'', '"'));
  }

  Reply post(String uri, String token, String body) {
    return send("POST", uri, token, body.replace('\'', '"'));
  }

  Reply bid(String bidder, String key, String body) {
    return send(
        "POST", LOT + "/bids", bidder(bidder), body.replace('\'', '"'), "Idempotency-Key", key);
  }

  Reply send(String method, String uri, String token, String body, String... headers) {
    return send(method, uri, token, body.getBytes(UTF_8), headers);
  }

  Reply send(String method, String uri, String token, byte[] body, String... headers) {
    List<FullHttpResponse> responses = start(method, uri, token, body, () -> awaited, headers);
    ledger.runUntil(() -> !responses.isEmpty());
    assertThat(responses).hasSize(1);
    FullHttpResponse response = responses.getFirst();
    var reply =
        new Reply(response.status().code(), response.headers(), response.content().toString(UTF_8));
    check(HttpMethod.valueOf(method), uri, new String(body, UTF_8), reply);
    return reply;
  }

  /** Sends a request, and returns the list to which its answer will be added. */
  List<FullHttpResponse> start(
      String method,
      String uri,
      String token,
      byte[] body,
      BooleanSupplier isAwaited,
      String... headers) {
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), uri, Unpooled.wrappedBuffer(body));
    if (!token.isEmpty()) {
      request.headers().set("Authorization", "Bearer " + token);
    }
    for (int i = 0; i < headers.length; i += 2) {
      request.headers().add(headers[i], headers[i + 1]);
    }
    List<FullHttpResponse> responses = new ArrayList<>();
    Object sender = countedAgainst;
    gateway.handle(request, () -> sender, isAwaited, responses::add);
    request.release();
    return responses;
  }

  private static void check(HttpMethod method, String uri, String body, Reply reply) {
    String type = reply.headers().get("content-type");
    if (reply.status() >= 400) {
      OpenApi.check(OpenApi.DOCUMENT.at("/components/responses/Problem"), type, reply.json());
    } else if (type.endsWith("json") && reply.status() != 304) {
      JsonNode operation = OpenApi.operation(Routes.find(method, Target.parse(uri)));
      OpenApi.check(operation.at("/responses/" + reply.status()), type, reply.json());
      if (!body.isEmpty() && operation.at("/requestBody/content").has(type)) {
        OpenApi.check(operation.get("requestBody"), type, JsonMapper.shared().readTree(body));
      }
    }
  }
}
