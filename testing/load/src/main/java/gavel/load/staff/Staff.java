package gavel.load.staff;

import gavel.client.Answer;
import gavel.client.GavelClient;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Untimed calls to the cluster's HTTP API with the staff token. */
public final class Staff implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int AT_ONCE = 16;

  /** A call for one item of a list. */
  public interface Call<T, R> {
    R apply(T item) throws IOException, InterruptedException;
  }

  private final String token;
  private final GavelClient gateways;
  private final GavelClient accounts;

  public Staff(Target target) throws IOException {
    token = target.staffToken();
    gateways = target.client(target.gateways(), PATIENCE);
    accounts = target.client(List.of(target.accounts()), PATIENCE);
  }

  public GavelClient client() {
    return gateways;
  }

  /** The answer, whatever its status. */
  public Answer ask(String path) throws IOException, InterruptedException {
    return gateways.call(token, "GET", path, null);
  }

  public JsonNode get(String path) throws IOException, InterruptedException {
    return call("GET", path, null);
  }

  public JsonNode call(String method, String path, @Nullable Object body)
      throws IOException, InterruptedException {
    return expectSuccess(method + " " + path, gateways.call(token, method, path, body));
  }

  /** A page of what the accounts receiver has booked for a sale. */
  JsonNode bookings(String sale, String after) throws IOException, InterruptedException {
    String path = "/v1/settlements?sale=" + sale + after(after);
    return expectSuccess("GET " + path, accounts.call(token, "GET", path, null));
  }

  /** The end of a query that asks for the page after a cursor, which may be empty. */
  static String after(String cursor) {
    return cursor.isEmpty() ? "" : "&after=" + GavelClient.escape(cursor);
  }

  /** Many at a time, since each waits for a whole turn of a gateway that is busy. */
  public List<String> tokens(List<Integer> bidders) throws IOException, InterruptedException {
    return each(bidders, 4 * AT_ONCE, this::token);
  }

  public String token(int bidder) throws IOException, InterruptedException {
    return token(Workload.bidderName(bidder));
  }

  public String token(String bidder) throws IOException, InterruptedException {
    return call("POST", "/v1/tokens", Map.of("bidder", bidder)).path("token").asString();
  }

  /** Makes a call for each item, several at a time, and returns the results in order. */
  public <T, R> List<R> each(List<T> items, Call<T, R> call)
      throws IOException, InterruptedException {
    return each(items, AT_ONCE, call);
  }

  private static <T, R> List<R> each(List<T> items, int atOnce, Call<T, R> call)
      throws IOException, InterruptedException {
    List<Callable<R>> tasks =
        items.stream().<Callable<R>>map(item -> () -> call.apply(item)).toList();
    try (ExecutorService pool = Executors.newFixedThreadPool(atOnce)) {
      List<R> results = new ArrayList<>();
      try {
        for (Future<R> result : tasks.stream().map(pool::submit).toList()) {
          results.add(result.get());
        }
      } catch (ExecutionException e) {
        throw new IOException(String.valueOf(e.getCause()), e);
      } finally {
        pool.shutdownNow();
      }
      return results;
    }
  }

  private static JsonNode expectSuccess(String request, Answer answer) throws IOException {
    if (answer.status() / 100 != 2) {
      throw new IOException(request + " got " + answer.status() + " " + answer.body());
    }
    return answer.json();
  }

  @Override
  public void close() {
    gateways.close();
    accounts.close();
  }
}
