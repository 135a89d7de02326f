package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.cli.ApiClient.Answer;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Gives the first answer that is not temporary. Until then it repeats a request, under one key. */
record PatientApi(ApiClient api) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  PatientApi(String url, String token) {
    this(new ApiClient(url, token));
  }

  Answer get(String path) throws InterruptedException {
    return lasting(() -> api.get(path));
  }

  Answer sendJson(String method, String path, Object body) throws InterruptedException {
    ApiClient keyed = api.keyed(UUID.randomUUID().toString());
    return lasting(() -> keyed.sendJson(method, path, body));
  }

  Answer send(String method, String path, String type, byte[] body) throws InterruptedException {
    ApiClient keyed = api.keyed(UUID.randomUUID().toString());
    return lasting(() -> keyed.send(method, path, type, body));
  }

  private static Answer lasting(Supplier<Answer> request) throws InterruptedException {
    return first(request, answer -> !answer.temporary());
  }

  /** Repeats a request while it gets a 503, as the interface tells every client to. */
  static HttpResponse<String> send(HttpClient http, HttpRequest request)
      throws InterruptedException {
    return first(
        () -> http.sendAsync(request, BodyHandlers.ofString()).join(),
        response -> response.statusCode() != 503);
  }

  /** Repeats a request until its answer is the one wanted, and returns that same answer. */
  static <T> T first(Supplier<T> request, Predicate<T> wanted) throws InterruptedException {
    var last = new AtomicReference<T>();
    boolean came = Poll.until(PATIENCE, () -> wanted.test(last.updateAndGet(_ -> request.get())));
    assertThat(came).as("the last answer was %s", last).isTrue();
    return Objects.requireNonNull(last.get());
  }
}
