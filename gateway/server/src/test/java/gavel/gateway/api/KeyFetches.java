package gavel.gateway.api;

/** Providers' keys are fetched in real time, which a test's own clock does not wait for. */
final class KeyFetches {
  private KeyFetches() {}

  static void awaitAll() throws InterruptedException {
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().equals("jwks")) {
        thread.join();
      }
    }
  }
}
