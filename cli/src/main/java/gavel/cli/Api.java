package gavel.cli;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Calls a node's HTTP interface with one token. */
final class Api {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient HTTP =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(Duration.ofSeconds(5))
          .build();

  private final String url;
  private final String token;

  record Answer(int status, JsonNode body) {
    boolean ok() {
      return status / 100 == 2;
    }

    /** Whether the same request may succeed a little later. */
    boolean temporary() {
      return status == 503;
    }

    String detail() {
      return body.path("detail").asString("the answer was HTTP " + status);
    }
  }

  Api(String url, String token) {
    this.url = url.replaceAll("/+$", "");
    this.token = token;
  }

  Answer get(String path) throws InterruptedException {
    return send(request(path).timeout(Duration.ofSeconds(10)));
  }

  Answer sendJson(String method, String path, Object body) throws InterruptedException {
    byte[] json = JsonMapper.shared().writeValueAsBytes(body);
    return sendBytes(method, path, "application/json", json);
  }

  Answer sendBytes(String method, String path, String type, byte[] body)
      throws InterruptedException {
    return send(
        request(path)
            .header("Content-Type", type)
            .method(method, BodyPublishers.ofByteArray(body)));
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create(url + path))
        .header("Authorization", "Bearer " + token)
        .timeout(TIMEOUT);
  }

  /** A node that cannot be reached is reported as one that is unavailable. */
  private Answer send(HttpRequest.Builder request) throws InterruptedException {
    try {
      var response = HTTP.send(request.build(), BodyHandlers.ofByteArray());
      boolean json = response.headers().firstValue("Content-Type").orElse("").contains("json");
      return new Answer(
          response.statusCode(),
          json ? JsonMapper.shared().readTree(response.body()) : MissingNode.getInstance());
    } catch (IOException e) {
      return new Answer(
          503, JsonMapper.shared().createObjectNode().put("detail", url + " does not answer"));
    }
  }
}
