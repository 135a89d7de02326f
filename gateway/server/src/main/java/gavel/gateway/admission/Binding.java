package gavel.gateway.admission;

import gavel.routing.Share;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;

/**
 * The house in which a connection's undecoded input is taken to act, so that no other house's
 * closes wait for it. That is the house of its first token, until it shows that it may bring
 * another's. Used only on its lane.
 */
public final class Binding {
  /** How a browser's User-Agent begins. */
  public static final String BROWSER = "Mozilla/";

  private Share share = Share.UNKNOWN;
  private boolean isShared;

  /**
   * Whether a request is a proxy's or a browser's, whose connections serve clients of any house.
   */
  public static boolean isPooled(HttpHeaders request) {
    return request.contains(Client.FORWARDED_FOR)
        || request.contains("forwarded")
        || request.contains(HttpHeaderNames.VIA)
        || request.get(HttpHeaderNames.USER_AGENT, "").startsWith(BROWSER);
  }

  public Share share() {
    return share;
  }

  /** From now on its input may be any house's. */
  public void loosen() {
    isShared = true;
    share = Share.UNKNOWN;
  }

  /** Call when it becomes a stream, which is one client's by whatever way it came. */
  public void reset() {
    isShared = false;
    share = Share.UNKNOWN;
  }

  void bind(String house, boolean isEstablished) {
    if (!share.house().isEmpty() && !share.house().equals(house)) {
      loosen();
    } else if (!isShared && (share.house().isEmpty() || isEstablished != share.isEstablished())) {
      share = new Share(house, isEstablished);
    }
  }
}
