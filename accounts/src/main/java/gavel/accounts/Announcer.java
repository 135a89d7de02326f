package gavel.accounts;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.util.Set;

/**
 * Tells the bundled receiver which cluster is at work and where one of its ledgers is, even before
 * anything is settled. Another receiver cannot take that for a webhook, since it is an OPTIONS with
 * no body and no webhook's signature, and gets no more once it has answered. Used on one loop.
 */
final class Announcer {
  /** The cluster's id, a space and the ledger's address. */
  static final String HEADER = "Gavel-Ledger";

  static final String SIGNATURE = HEADER + "-Signature";

  /** It is signed as if under this {@code webhook-id}. */
  static final String ID = "ledger";

  /** A proxy says these of a receiver that is down. */
  static final Set<Integer> NO_ANSWER = Set.of(502, 503, 504);

  private final Poster poster;
  private final Signatures signatures;
  private final String address;
  private boolean mayBeBundled;
  private boolean calling;
  private volatile boolean bundled;

  Announcer(URI url, Poster poster, Signatures signatures, String address) {
    this.poster = poster;
    this.signatures = signatures;
    this.address = address;
    mayBeBundled = mayBeBundled(url);
  }

  static boolean mayBeBundled(URI url) {
    return url.getRawPath().endsWith("/v1/settlements");
  }

  /** Called on any thread. */
  boolean isBundled() {
    return bundled;
  }

  void announce(String cluster, long time) {
    if (!mayBeBundled || calling || cluster.isEmpty()) {
      return;
    }
    long now = time / 1000;
    String ledger = cluster + " " + address;
    FullHttpRequest request = poster.request(new byte[0]).setMethod(HttpMethod.OPTIONS);
    // A house's receiver is told of no ledger. Its refusal still shows whether it is bundled.
    if (!address.isEmpty()) {
      request
          .headers()
          .add(Signatures.TIMESTAMP, Long.toString(now))
          .add(HEADER, ledger)
          .add(SIGNATURE, signatures.sign(ID, now, ledger));
    }
    calling = true;
    Future<HttpResponse> answer = poster.post(request);
    answer.addListener(
        _ -> {
          calling = false;
          if (answer.isSuccess() && !NO_ANSWER.contains(answer.getNow().status().code())) {
            mayBeBundled = answer.getNow().headers().contains(HEADER);
            bundled = mayBeBundled;
          }
        });
  }
}
