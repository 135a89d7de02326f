package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.gateway.admission.Client;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.auth.Role;
import gavel.gateway.config.HouseSignIn;
import gavel.mail.Mailer;
import gavel.ports.ObjectStore;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One house sends every route at its limits and gives half up, while what they wait for stalls. */
class EveryRouteUnderStallsTest extends ApiFixture {
  private static final long BUDGET = 256 << 20;
  private static final int FREE_BODY = 16 << 10;
  private static final String SHA = "a".repeat(64);
  private static final String OTHERS = "/v1/sales/others";

  private record Call(String name, int bodyBytes, List<FullHttpResponse> answers) {}

  private final List<Call> calls = new ArrayList<>();
  private final List<Runnable> stalled = new ArrayList<>();
  private final AtomicBoolean halfAreThere = new AtomicBoolean(true);
  private final String otherAdmin = token("other", "kit", Role.ADMIN);
  private int storeCalls;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    clientMemory = new ClientMemory(BUDGET);
    memory = new CallMemory(BUDGET, clientMemory);
    photographs =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, _, _) -> {
                  storeCalls++;
                  throw new IOException("it was silent");
                });
    var option = List.of("h,from=bids@h.example,url=https://bid.example");
    signIns = HouseSignIn.parse(option, List.of(), List.of(), new Mailer(folder.toUri(), null));
    gateway = gateway(false);
    timedSale("");
    bid("ada", "k", "{'amount':10000}").is(201);
    put(OTHERS, otherAdmin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
    outsideCalls = stalled::add;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void whatIsHeldIsReservedAnotherHouseIsServedAndAllIsGivenBack(int seed) {
    var random = new Random(seed);
    List<Route> routes = new ArrayList<>(Routes.ALL);
    routes.addAll(Routes.ALL.stream().filter(Route::takesLargeBodies).toList());
    fileReaders = stalled::add;
    for (int round = 0; round < 3; round++) {
      ledger.mute = round == 2;
      Collections.shuffle(routes, random);
      for (Route route : routes) {
        int[] sizes = {0, FREE_BODY + 1, route.maxBody() / 8, route.maxBody()};
        send(route, sizes[random.nextInt(sizes.length)], random.nextBoolean());
        ledger.pass(random.nextInt(3));
        expectWhatIsHeldToBeReserved();
      }
    }
    halfAreThere.set(false);
    ledger.mute = false;
    ledger.pass(10_000);
    assertThat(stalled).isNotEmpty();
    expectWhatIsHeldToBeReserved();
    expectAnotherHouseToBeServed();

    endStalls();
    assertThat(calls).allSatisfy(call -> assertThat(call.answers()).as(call.name()).hasSize(1));
    assertThat(calls).noneMatch(call -> call.answers().getFirst().status().code() == 500);
    assertThat(memory.reserved()).isZero();
    assertThat(clientMemory.used()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/match", "/{sha256}/{size}"})
  void aFloodOfAbandonedPhotographCallsIsRefusedBeyondItsRoom(String path) {
    fileReaders = stalled::add;
    for (int n = 0; n < 40; n++) {
      send(route("/v1/sales/{sale}/photographs" + path), PhotographRoutes.MAX_BODY, false);
      ledger.pass(10);
      expectWhatIsHeldToBeReserved();
    }
    halfAreThere.set(false);
    assertThat(calls.getLast().answers().getFirst().status().code()).isEqualTo(503);
    expectAnotherHouseToBeServed();
    endStalls();
    assertThat(calls).allMatch(call -> call.answers().getFirst().status().code() == 503);
    assertThat(memory.reserved()).isZero();
  }

  @Test
  void oneStrangersReadsKeepNoOtherFromTheStoreAndAreSkippedOnceAbandoned() {
    Route serve = route("/photographs/{photograph}/{size}");
    for (int n = 0; n < 1_000; n++) {
      send(serve, 0, false);
    }
    halfAreThere.set(false);
    outsideCalls = ledger::execute;
    countedAgainst = new Client.Network(2);
    get(uri(serve), NOBODY).is(503, "code=store_unavailable");
    endStalls();
    assertThat(storeCalls).isOne();
  }

  private void expectWhatIsHeldToBeReserved() {
    long held =
        calls.stream()
            .filter(call -> call.answers().isEmpty() && call.bodyBytes() > FREE_BODY)
            .mapToLong(Call::bodyBytes)
            .sum();
    assertThat(memory.reserved()).isBetween(held, BUDGET * 3 / 2);
  }

  private void expectAnotherHouseToBeServed() {
    fileReaders = ledger::execute;
    outsideCalls = ledger::execute;
    long start = ledger.millis();
    post(OTHERS + "/catalogue", otherAdmin, "Lot,Title,Opening\n1,Vase,100\n").is(200);
    post(OTHERS + "/photographs/match", otherAdmin, "{'names':['1.jpg']}").is(200);
    get(OTHERS + "/photographs/" + SHA, otherAdmin).is(503, "code=store_unavailable");
    assertThat(ledger.millis() - start).isLessThan(1_000);
  }

  private void endStalls() {
    stalled.forEach(ledger::execute);
    ledger.pass(60_000);
  }

  private void send(Route route, int bytes, boolean stays) {
    byte[] json = bodyFor(route).getBytes(UTF_8);
    byte[] body = Arrays.copyOf(json, Math.max(json.length, bytes));
    Arrays.fill(body, json.length, body.length, (byte) ' ');
    String token = route.role() == null ? NOBODY : route.role().isStaff() ? admin : bidder("ada");
    String method = route.method().name();
    var answers = start(method, uri(route), token, body, () -> stays || halfAreThere.get());
    calls.add(new Call(method + " " + route.path(), body.length, answers));
  }

  private static Route route(String path) {
    return Routes.ALL.stream().filter(it -> it.path().equals(path)).findFirst().orElseThrow();
  }

  private static String uri(Route route) {
    return route
        .path()
        .replace("{sale}", "s")
        .replace("{house}", "h")
        .replace("{size}", "large.jpg")
        .replaceAll("\\{(sha256|photograph)}", SHA)
        .replaceAll("\\{\\w+}", "1");
  }

  /** Enough to reach the route's slow part. */
  private static String bodyFor(Route route) {
    String json =
        switch (route.segments().getLast()) {
          case "match" -> "{'names':['1.jpg']}";
          case "photographs" -> "{'photographs':[{'name':'1.jpg','sha256':'" + SHA + "'}]}";
          case "emailed-links" -> "{'origin':'https://bid.example','email':'ada@mail.example'}";
          case "lots", "bidders" -> "[]";
          default -> "{'unknown':1}";
        };
    return json.replace('\'', '"');
  }
}
