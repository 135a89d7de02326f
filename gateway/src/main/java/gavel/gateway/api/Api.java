package gavel.gateway.api;

import gavel.gateway.GatewayConfig;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Answer;
import gavel.gateway.json.Problem;
import gavel.ports.Loop;
import gavel.routing.Router;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A gateway's HTTP interface. One instance serves every lane. */
public final class Api implements AutoCloseable {
  private static final int WORKERS = 2;
  private static final int WAITING_JOBS = 256;

  private final GatewayConfig config;
  private final Tokens tokens;

  /** Runs whatever would hold up a lane: large bodies, long pages and exports. */
  private final ExecutorService workers =
      new ThreadPoolExecutor(
          WORKERS,
          WORKERS,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(WAITING_JOBS),
          Thread.ofPlatform().name("api-worker-", 1).daemon().factory());

  public Api(GatewayConfig config, Tokens tokens) {
    this.config = config;
    this.tokens = tokens;
  }

  /** The most bytes that this request's body may have. */
  public static int maxBody(HttpRequest request) {
    return Routes.maxBody(request);
  }

  public static FullHttpResponse response(Problem problem) {
    return Responses.of(Answer.of(problem));
  }

  public Lane lane(Router router, Loop loop) {
    return new Lane(config, tokens, workers, router, loop);
  }

  @Override
  public void close() {
    workers.shutdownNow();
  }

  /** The interface as one lane sees it. Used only on that lane's loop. */
  public record Lane(
      GatewayConfig config, Tokens tokens, Executor workers, Router router, Loop loop) {
    /** Replies exactly once, now or later. The request may be released when this returns. */
    public void handle(FullHttpRequest request, Consumer<FullHttpResponse> reply) {
      Call.start(this, request, reply);
    }
  }
}
