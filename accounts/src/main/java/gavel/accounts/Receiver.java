package gavel.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import gavel.accounts.Reports.Listing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bundled accounts system: an HTTP server in front of double-entry books. */
public final class Receiver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Receiver.class);

  /** Twice what one takes with TLS and the longest request, so that all of them fit in the heap. */
  private static final long HEAP_A_CONNECTION = 256 << 10;

  private static final int MAX_CONNECTIONS =
      (int) Math.min(16_384, Runtime.getRuntime().maxMemory() / HEAP_A_CONNECTION);

  static {
    // The JDK's server takes these only as system properties.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "15");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("sun.net.httpserver.maxReqHeaderSize", Integer.toString(16 << 10));
    System.setProperty("sun.net.httpserver.maxIdleConnections", Integer.toString(MAX_CONNECTIONS));
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(MAX_CONNECTIONS));
  }

  /** Checks staff's bearer tokens. */
  public interface Staff {
    /**
     * The house whose books the token may read for this sale.
     *
     * @throws Refused if it may not
     */
    String house(String token, String sale);
  }

  private record Problem(int status, String code, String detail) {}

  private record Question(String house, String sale, long after) {}

  private final HttpServer server;
  private final Staff staff;
  private final Bookkeeper bookkeeper;
  private final Deliveries deliveries;
  private final Reports reports;

  private Receiver(
      InetSocketAddress listen,
      @Nullable SSLContext tls,
      Path data,
      Signatures signatures,
      Staff staff)
      throws IOException {
    Database writing = Database.open(data);
    this.reports = new Reports(Database.open(data));
    this.server = bind(listen, tls);
    this.staff = staff;
    this.bookkeeper = Bookkeeper.start(writing);
    this.deliveries = new Deliveries(signatures, bookkeeper);
  }

  private static HttpServer bind(InetSocketAddress listen, @Nullable SSLContext tls)
      throws IOException {
    if (tls == null) {
      return HttpServer.create(listen, MAX_CONNECTIONS);
    }
    HttpsServer server = HttpsServer.create(listen, MAX_CONNECTIONS);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return server;
  }

  public static Receiver start(
      InetSocketAddress listen,
      @Nullable SSLContext tls,
      Path data,
      List<String> webhookSecrets,
      Staff staff)
      throws IOException {
    var receiver = new Receiver(listen, tls, data, new Signatures(webhookSecrets), staff);
    receiver.server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    receiver.server.createContext("/", receiver::handle);
    receiver.server.start();
    return receiver;
  }

  public InetSocketAddress address() {
    return server.getAddress();
  }

  private void handle(HttpExchange exchange) throws IOException {
    try {
      respond(exchange, 200, "application/json", route(exchange));
    } catch (Refused refused) {
      refuse(exchange, new Problem(refused.status(), refused.code(), "" + refused.getMessage()));
    } catch (SQLException | RuntimeException e) {
      LOG.error("could not answer a request", e);
      refuse(exchange, new Problem(500, "internal", "the receiver's log has the cause"));
    } finally {
      exchange.close();
    }
  }

  private Object route(HttpExchange exchange) throws IOException, SQLException {
    String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
    return switch (request) {
      case "POST /v1/settlements" -> deliveries.receive(exchange);
      case "PUT /v1/settlements" -> deliveries.fence(exchange);
      case "GET /v1/settlements" -> list(exchange, Listing.SETTLEMENTS);
      case "GET /v1/adjustments" -> list(exchange, Listing.ADJUSTMENTS);
      case "GET /v1/conflicts" -> list(exchange, Listing.CONFLICTS);
      case "GET /v1/balances" -> {
        Question question = question(exchange);
        yield reports.balances(question.house(), question.sale());
      }
      case "GET /healthz", "GET /readyz" -> Map.of("status", "ok");
      default -> throw new Refused(404, "not_found", "there is no " + request);
    };
  }

  private Object list(HttpExchange exchange, Listing listing) throws SQLException {
    Question question = question(exchange);
    return reports.page(listing, question.house(), question.sale(), question.after());
  }

  private Question question(HttpExchange exchange) {
    String authorization =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    String scheme = "Bearer ";
    if (!authorization.regionMatches(true, 0, scheme, 0, scheme.length())) {
      throw new Refused(401, "unauthorized", "send a staff token as 'Authorization: Bearer TOKEN'");
    }
    Map<String, String> query = query(exchange);
    String sale = query.remove("sale");
    String after = Objects.requireNonNullElse(query.remove("after"), Reports.CURSOR + 0);
    if (sale == null || !query.isEmpty() || !after.matches(Reports.CURSOR + "\\d{1,18}")) {
      throw new Refused(400, "invalid", "the query takes a sale, and a page's next as after");
    }
    String house = staff.house(authorization.substring(scheme.length()).strip(), sale);
    return new Question(house, sale, Long.parseLong(after.substring(Reports.CURSOR.length())));
  }

  private static Map<String, String> query(HttpExchange exchange) {
    var parameters = new HashMap<String, String>();
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    for (String pair : query.split("&", 0)) {
      String[] parts = pair.split("=", 2);
      parameters.put(parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "");
    }
    return parameters;
  }

  private static void refuse(HttpExchange exchange, Problem problem) throws IOException {
    if (problem.status() == 401) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
    }
    respond(exchange, problem.status(), "application/problem+json", problem);
  }

  private static void respond(HttpExchange exchange, int status, String type, Object body)
      throws IOException {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() throws SQLException {
    server.stop(1);
    reports.close();
    bookkeeper.close();
  }
}
