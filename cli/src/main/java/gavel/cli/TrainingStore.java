package gavel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/**
 * As much of S3 as the ledgers of {@link PrepareCommand} call, in memory. After a power cut a
 * ledger waits for the archive, so its client's classes must be in the recording.
 */
final class TrainingStore implements AutoCloseable {
  static final String ARCHIVE = "s3://training";

  private static final String BUCKET = "/training/";

  private final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final HttpsServer server;

  TrainingStore(SSLContext tls) throws IOException {
    server =
        HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral(Addresses.LOOPBACK), 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  /** What a client needs in its environment. */
  Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL", "https://" + Addresses.format(server.getAddress()),
        "AWS_ACCESS_KEY_ID", "training",
        "AWS_SECRET_ACCESS_KEY", "training",
        "AWS_EC2_METADATA_DISABLED", "true");
  }

  boolean hasNameWith(String part) {
    return objects.keySet().stream().anyMatch(name -> name.contains(part));
  }

  private void serve(HttpExchange exchange) throws IOException {
    var request = new QueryStringDecoder(exchange.getRequestURI());
    if (request.parameters().containsKey("list-type")) {
      reply(exchange, 200, list(request.parameters()).getBytes(UTF_8));
      return;
    }
    String name = request.path().substring(BUCKET.length());
    byte[] content = objects.get(name);
    switch (exchange.getRequestMethod()) {
      case "PUT" -> {
        boolean isNew = objects.putIfAbsent(name, exchange.getRequestBody().readAllBytes()) == null;
        reply(exchange, isNew ? 200 : 412, isNew ? new byte[0] : error("PreconditionFailed"));
      }
      case "DELETE" -> {
        objects.remove(name);
        reply(exchange, 204, new byte[0]);
      }
      default ->
          reply(
              exchange,
              content == null ? 404 : 200,
              content == null ? error("NoSuchKey") : content);
    }
  }

  /** All in one page. An archive's names need no escaping. */
  private String list(Map<String, List<String>> query) {
    String prefix = query.getOrDefault("prefix", List.of("")).getFirst();
    String after = query.getOrDefault("start-after", List.of("")).getFirst();
    return objects.tailMap(after, false).keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(
            ("<Contents><Key>%s</Key><LastModified>2000-01-01T00:00:00.000Z</LastModified>"
                    + "<Size>1</Size><StorageClass>STANDARD</StorageClass></Contents>")
                ::formatted)
        .collect(
            Collectors.joining(
                "", "<ListBucketResult><IsTruncated>false</IsTruncated>", "</ListBucketResult>"));
  }

  private static byte[] error(String code) {
    return "<Error><Code>%s</Code></Error>".formatted(code).getBytes(UTF_8);
  }

  private static void reply(HttpExchange exchange, int status, byte[] body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
