package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * One house sends every route and stream message at its limits to a gateway with a quarter of the
 * usual heap. It reads nothing and gives half up, first with the ledger running and then stopped.
 */
@Tag("faults")
class SmallHeapIT {
  private static final int HEAP_MIB = 512;

  /** For classes that are first used in the flood, and for buffers that are kept. */
  private static final int KEPT_MIB = 32;

  private static final int LOTS = 2_000;
  private static final int STREAMS = 200;
  private static final int[] BODY_BYTES = {16_000, 255 << 10, 1 << 20, 8 << 20, 32 << 20};

  /** A start, what is repeated, and an end. Each grows many times over when it is parsed. */
  private static final List<List<String>> BODIES =
      List.of(
          List.of("[", "{},", "{}]"),
          List.of("{\"images\":[", "[[]],", "[]]}"),
          List.of("{\"names\":[", "\"1\",", "\"1\"]}"),
          List.of("Lot,Title,Opening\n", "1,a,1\n", ""));

  private final Random random = new Random(1);
  private final List<Socket> sockets = new ArrayList<>();
  private final Map<List<Integer>, byte[]> bodies = new HashMap<>();
  @TempDir Path dir;
  private ClusterFile cluster;
  private URI gateway;
  private PatientApi admin;

  @BeforeEach
  void start() throws Exception {
    ProcessBuilder up = Run.command(Run.GAVEL, "up", "--dir", dir, "--port", FreePorts.range());
    up.command().addAll(List.of("--ledgers=1", "--gateways=1", "--no-demo", "--detach"));
    up.environment().put("GAVEL_JAVA_OPTS", "-Xmx" + HEAP_MIB + "m");
    Run.of(up).succeeded();
    cluster = Run.folder(dir).read();
    gateway = URI.create(cluster.gateways().getFirst());
    admin = new PatientApi(gateway.toString(), cluster.staffToken());
    var terms = Map.of("title", "T", "currency", "GBP", "kind", "live");
    assertThat(admin.sendJson("PUT", "/v1/sales/s", terms).status()).isEqualTo(201);
    var lots =
        IntStream.range(0, LOTS)
            .mapToObj(n -> Map.of("lot", "" + n, "title", "t".repeat(1_000), "opening", 100))
            .toList();
    assertThat(admin.sendJson("POST", "/v1/sales/s/lots", lots).status()).isEqualTo(201);
  }

  @AfterEach
  void stop() throws Exception {
    closeAll();
    signalLedger("CONT");
    Run.discardCluster(dir);
  }

  @Test
  void theGatewayLivesAndItsHeapReturnsToWhereItBegan() throws Exception {
    List<String> routes = new ArrayList<>();
    for (var path : admin.get("/v1/openapi.json").body().get("paths").properties()) {
      String uri = path.getKey().replace("{sale}", "s").replace("{size}", "large.jpg");
      String filled = uri.replace("{sha256}", "a".repeat(64)).replaceAll("\\{\\w+}", "1");
      path.getValue().propertyNames().stream()
          .filter(name -> name.matches("get|put|post"))
          .forEach(method -> routes.add(method.toUpperCase(Locale.ROOT) + " " + filled));
    }
    String bidder =
        admin.sendJson("POST", "/v1/tokens", Map.of("bidder", "b")).body().get("token").asString();
    long before = liveMib();

    flood(routes, bidder);
    signalLedger("STOP");
    flood(routes, bidder);
    signalLedger("CONT");
    closeAll();

    assertThat(admin.get("/v1/sales/s/lots/1").status()).isEqualTo(200);
    PatientApi.first(this::liveMib, live -> live <= before + KEPT_MIB);
  }

  private void flood(List<String> routes, String bidder) throws Exception {
    List<List<byte[]>> calls = new ArrayList<>();
    for (String route : routes) {
      String token = route.contains("/my") ? bidder : cluster.staffToken();
      for (int bytes : BODY_BYTES) {
        byte[] body = route.startsWith("GET") ? new byte[0] : body(bytes);
        String head =
            "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %d\r\nContent-Length: %d\r\n\r\n"
                .formatted(route, token, random.nextLong(), body.length);
        calls.add(List.of(head.getBytes(UTF_8), body));
      }
    }
    for (int n = 0; n < STREAMS; n++) {
      calls.add(List.of(stream(n % 2 == 0 ? bidder : "")));
    }
    Collections.shuffle(calls, random);
    List<Thread> senders = new ArrayList<>();
    for (List<byte[]> call : calls) {
      var socket = new Socket(gateway.getHost(), gateway.getPort());
      sockets.add(socket);
      boolean givesUp = random.nextBoolean();
      senders.add(Thread.startVirtualThread(() -> send(socket, call, givesUp)));
    }
    // Some are never read to their end. How many are by now changes only how hard the test is.
    long until = System.nanoTime() + Duration.ofSeconds(8).toNanos();
    for (Thread sender : senders) {
      sender.join(Duration.ofNanos(until - System.nanoTime()));
    }
    liveMib();
  }

  private static void send(Socket socket, List<byte[]> call, boolean givesUp) {
    try {
      for (byte[] part : call) {
        socket.getOutputStream().write(part);
      }
      if (givesUp) {
        socket.close();
      }
    } catch (IOException _) {
      // The gateway may refuse any of them.
    }
  }

  private byte[] body(int bytes) {
    int kind = random.nextInt(BODIES.size());
    List<String> parts = BODIES.get(kind);
    String repeated = parts.get(1);
    return bodies.computeIfAbsent(
        List.of(kind, bytes),
        _ ->
            (parts.getFirst() + repeated.repeat((bytes - 32) / repeated.length()) + parts.getLast())
                .getBytes(UTF_8));
  }

  /** A handshake, and then each kind of message many times, under a mask of zero. */
  private byte[] stream(String token) throws IOException {
    String lots = IntStream.range(0, LOTS).mapToObj(n -> "'" + n + "'").collect(joining(","));
    List<String> kinds =
        List.of(
            "'auth','token':'" + token + "'",
            "'join','sale':'s','lots':[" + lots + "]",
            "'join','sale':'s','follow':[" + lots + "]",
            "'join','sale':'unknown','lots':[" + lots + "]",
            "'watch','sale':'s','lot':'1'",
            "'unwatch','sale':'s','lot':'1'",
            "'watch_sale','sale':'s'",
            "'unwatch_sale','sale':'s'",
            "'bid','sale':'s','lot':'1','key':'k','amount':100",
            "'read','id':1,'path':'/v1/sales/s/lots?limit=1000'",
            "'explicit'",
            "'ping','id':1" + " ".repeat(16_000));
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    out.writeBytes(
        """
        GET /v1/stream HTTP/1.1\r
        Host: h\r
        Upgrade: websocket\r
        Connection: Upgrade\r
        Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
        Sec-WebSocket-Version: 13\r
        \r
        """);
    for (int n = 0; n < 2 * kinds.size(); n++) {
      String message = "{'type':" + kinds.get(n == 0 ? 0 : random.nextInt(kinds.size())) + "}";
      // So that every length has the same form.
      String text = message.replace('\'', '"') + " ".repeat(126);
      out.write(new byte[] {(byte) 0x81, (byte) 0xFE});
      out.writeShort(text.length());
      out.writeInt(0);
      out.writeBytes(text);
    }
    return bytes.toByteArray();
  }

  /** After a full collection. It fails if the gateway has stopped. */
  private long liveMib() {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    String counts = run(jcmd, pid(ClusterFile.Role.GATEWAY), "GC.class_histogram");
    Matcher total = Pattern.compile("Total +\\d+ +(\\d+)").matcher(counts);
    assertThat(total.find()).as(counts).isTrue();
    return Long.parseLong(total.group(1)) >> 20;
  }

  private void signalLedger(String signal) {
    run(Path.of("sh"), "-c", "kill -" + signal + " " + pid(ClusterFile.Role.LEDGER));
  }

  private String pid(ClusterFile.Role role) {
    return String.valueOf(cluster.nodes(role).getFirst().pid());
  }

  private static String run(Path program, Object... arguments) {
    try {
      return Run.of(Run.command(program, arguments)).succeeded();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void closeAll() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
