package gavel.gateway;

import gavel.gateway.auth.IdsCheck;
import gavel.gateway.auth.Tokens;
import gavel.ports.Loop;
import gavel.routing.Router;
import java.io.IOException;
import java.util.concurrent.TimeUnit;

/** Keeps a node's keys and revocations up to date. */
public final class Access {
  private static final long KEY_REVIEW_MILLIS = 10_000;
  private static final long DIRECTORY_TIMEOUT_MILLIS = 5_000;

  private Access() {}

  /**
   * Returns once they have been read, or soon if no ledger answers. Tokens are then taken once one
   * has.
   *
   * @throws IOException if the node's identity providers conflict with the cluster's
   */
  public static void read(Tokens tokens, Router router, Loop loop) throws IOException {
    loop.execute(() -> loop.every(KEY_REVIEW_MILLIS, tokens::refreshKeys));
    var revocationsRead = tokens.revocations().follow(router, loop);
    String conflict =
        IdsCheck.start(tokens, router::ask, loop)
            .thenCombine(revocationsRead, (found, _) -> found)
            .completeOnTimeout("", DIRECTORY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
            .join();
    if (!conflict.isEmpty()) {
      throw new IOException(conflict);
    }
  }
}
