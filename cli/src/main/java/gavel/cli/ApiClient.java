package gavel.cli;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Calls a node's HTTP interface with one token. It uses the JDK's older client, since the newer one
 * adds most of a second to a short command.
 */
final class ApiClient {
  private static final int QUESTION_MILLIS = 5_000;
  private static final int CHANGE_MILLIS = 120_000;

  private final String url;
  private final String token;
  private @Nullable SSLSocketFactory tls;
  private @Nullable String key;

  record Answer(int status, JsonNode body) {
    boolean ok() {
      return status / 100 == 2;
    }

    /** Whether the same request may succeed a little later. */
    boolean temporary() {
      return status == 503;
    }

    /** Whether a gateway itself refused the request, which a silent one has not. */
    boolean hasCode() {
      return body.has("code");
    }

    /** Whether the request may have taken effect in spite of this error. */
    boolean inDoubt() {
      return body.path("code").asString("").equals("outcome_unknown");
    }

    String detail() {
      return body.path("detail").asString("the answer was HTTP " + status);
    }
  }

  ApiClient(String url, String token) {
    if (!url.matches("https?://.+")) {
      throw new CommandFailure("'" + url + "' is not an http:// or https:// address");
    }
    this.url = url.replaceAll("/+$", "");
    this.token = token;
  }

  /** Trusts the PEM certificates in the file, in place of the JDK's. */
  ApiClient trusting(Path authorities) throws IOException {
    try (InputStream pem = Files.newInputStream(authorities)) {
      tls = HttpOptions.jdk(SslContextBuilder.forClient().trustManager(pem)).getSocketFactory();
    }
    return this;
  }

  /** A copy for one change, which the key makes safe to repeat. */
  ApiClient keyed(String key) {
    var copy = new ApiClient(url, token);
    copy.tls = tls;
    copy.key = key;
    return copy;
  }

  /** Text as it stands in a path or a query. */
  static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  Answer get(String path) {
    return send("GET", path, "", new byte[0]);
  }

  /** A read that needs a body. It is given no longer than any other. */
  Answer question(String path, Object body) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(body);
    return send("POST", path, "application/json", json, QUESTION_MILLIS, () -> {});
  }

  Answer sendJson(String method, String path, Object body) {
    return send(method, path, "application/json", JsonMapper.shared().writeValueAsBytes(body));
  }

  Answer send(String method, String path, String type, byte[] body) {
    return send(method, path, type, body, () -> {});
  }

  /**
   * Runs {@code connected} once a change has a trusted connection. A node that cannot be reached is
   * reported as one that is unavailable.
   */
  Answer send(String method, String path, String type, byte[] body, Runnable connected) {
    int millis = method.equals("GET") ? QUESTION_MILLIS : CHANGE_MILLIS;
    return send(method, path, type, body, millis, connected);
  }

  private Answer send(
      String method, String path, String type, byte[] body, int millis, Runnable connected) {
    try {
      var http = (HttpURLConnection) URI.create(url + path).toURL().openConnection();
      if (tls != null && http instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tls);
      }
      http.setRequestMethod(method);
      http.setRequestProperty("Authorization", "Bearer " + token);
      if (key != null) {
        http.setRequestProperty("Idempotency-Key", key);
      }
      http.setConnectTimeout(QUESTION_MILLIS);
      http.setReadTimeout(millis);
      if (!method.equals("GET")) {
        http.setRequestProperty("Content-Type", type);
        http.setDoOutput(true);
        http.getOutputStream().write(body);
        connected.run();
      }
      int status = http.getResponseCode();
      try (InputStream in = status < 400 ? http.getInputStream() : http.getErrorStream()) {
        boolean json = in != null && String.valueOf(http.getContentType()).contains("json");
        return new Answer(
            status, json ? JsonMapper.shared().readTree(in) : MissingNode.getInstance());
      }
    } catch (SSLHandshakeException e) {
      throw new CommandFailure(
          url + " is not trusted; --ca-file takes what 'gavel ca' prints: " + e.getMessage(), e);
    } catch (IOException | JacksonException e) {
      String detail = url + " does not answer: " + e.getMessage();
      return new Answer(503, JsonMapper.shared().createObjectNode().put("detail", detail));
    }
  }
}
