package gavel.gateway.admission;

import gavel.gateway.json.Problem;
import gavel.routing.Share;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;

/**
 * Whose a connection's undecoded input is. It takes the turns of its first token's house, until it
 * shows that it may bring another's. That is a guess, so every house's closes wait for it, unless
 * its client has declared that it keeps to one house. Used only on its lane.
 */
public final class Binding {
  /** How a browser's User-Agent begins. */
  public static final String BROWSER = "Mozilla/";

  /** The query with which a stream's client declares that. Older gateways ignore it. */
  public static final String ONE_HOUSE = "one_house";

  /** Likewise, that it knows the message {@code clocks}. */
  private static final String CLOCKS = "clocks";

  /** And the messages {@code out_of_touch} and {@code in_touch}. */
  private static final String TOUCH = "touch";

  private Share share = Share.UNKNOWN;
  private boolean isShared;
  private boolean isDeclared;
  private boolean knowsClocks;
  private boolean knowsTouch;
  private String onlyHouse = "";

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

  /** The house outside which none of its input can act, or "" if there is none. */
  public String onlyHouse() {
    return onlyHouse;
  }

  public boolean knowsClocks() {
    return knowsClocks;
  }

  public boolean knowsTouch() {
    return knowsTouch;
  }

  /** Throws a {@link Problem} if it keeps to another house. */
  public void require(String house) {
    if (!onlyHouse.isEmpty() && !onlyHouse.equals(house)) {
      throw Problem.forbidden(
          "this stream was opened with " + ONE_HOUSE + ", and has signed in to another house");
    }
  }

  /** From now on its turns are no one house's. */
  public void loosen() {
    isShared = true;
    share = Share.UNKNOWN;
  }

  /** Call when it becomes a stream, which is one client's by whatever way it came. */
  public void becomeStream(HttpRequest handshake) {
    List<String> query = List.of(new QueryStringDecoder(handshake.uri()).rawQuery().split("&"));
    isDeclared = query.contains(ONE_HOUSE);
    knowsClocks = query.contains(CLOCKS);
    knowsTouch = query.contains(TOUCH);
    isShared = false;
    share = Share.UNKNOWN;
  }

  void bind(String house, boolean isEstablished) {
    if (isDeclared && onlyHouse.isEmpty()) {
      onlyHouse = house;
    }
    if (!share.house().isEmpty() && !share.house().equals(house)) {
      loosen();
    } else if (!isShared && (share.house().isEmpty() || isEstablished != share.isEstablished())) {
      share = new Share(house, isEstablished);
    }
  }
}
