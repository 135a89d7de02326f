package gavel.load.page;

import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes one page's requests with the headers that Chromium adds, which a gateway must parse. */
final class Browser {
  private static final String AGENT =
      """
      User-Agent: Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) \
      Chrome/140.0.0.0 Mobile Safari/537.36\r
      Accept-Encoding: gzip, deflate, br, zstd\r
      Accept-Language: en-GB,en;q=0.9\r
      """;
  private static final String HINTS =
      """
      sec-ch-ua: "Chromium";v="140", "Not=A?Brand";v="24"\r
      sec-ch-ua-mobile: ?1\r
      sec-ch-ua-platform: "Android"\r
      """;

  private final List<URI> gateways;
  private final int home;
  private List<Integer> lineUp;
  private List<Integer> broadcasters = List.of();

  /** {@code home} served the page, which tries the gateways of {@code lineUp} in turn. */
  Browser(List<URI> gateways, int home, List<Integer> lineUp) {
    this.gateways = gateways;
    this.home = home;
    this.lineUp = lineUp;
  }

  void steer(List<Integer> order) {
    lineUp = order;
  }

  /** Its stream tries these before the gateways. */
  void useBroadcasters(List<Integer> order) {
    broadcasters = order;
  }

  void putFirst(int broadcaster) {
    broadcasters = Stream.concat(Stream.of(broadcaster), broadcasters.stream()).distinct().toList();
  }

  List<Integer> broadcasters() {
    return broadcasters;
  }

  List<Integer> streamServers() {
    return Stream.concat(broadcasters.stream(), lineUp.stream()).toList();
  }

  /** The order in which a page that is at this server scouts the others. */
  List<Integer> othersThan(int server) {
    List<Integer> others = new ArrayList<>();
    for (List<Integer> kind : List.of(broadcasters, lineUp)) {
      int at = kind.indexOf(server);
      others.addAll(kind.subList(at + 1, kind.size()));
      others.addAll(kind.subList(0, Math.max(0, at)));
    }
    return others;
  }

  int knownGateways() {
    return lineUp.size();
  }

  int gatewayAt(int turn) {
    return lineUp.get(turn % lineUp.size());
  }

  int turnOf(int gateway) {
    return lineUp.indexOf(gateway);
  }

  boolean isCrossOrigin(int gateway) {
    return gateway != home;
  }

  /** What a stream's handshake has beyond the headers that WebSocket requires. */
  String streamHeaders() {
    return "Pragma: no-cache\r\nCache-Control: no-cache\r\n"
        + "Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n"
        + origin()
        + AGENT;
  }

  String preflight(int gateway, String path) {
    return head("OPTIONS", gateway, path)
        + "Accept: */*\r\nAccess-Control-Request-Method: GET\r\n"
        + "Access-Control-Request-Headers: authorization\r\n\r\n";
  }

  String get(int gateway, String path) {
    return head("GET", gateway, path) + HINTS + "Accept: */*\r\n\r\n";
  }

  String get(int gateway, String path, String token) {
    return head("GET", gateway, path) + HINTS + bearer(token) + "Accept: */*\r\n\r\n";
  }

  String post(int gateway, String path, String token, String key, String accept, String json) {
    return head("POST", gateway, path)
        + HINTS
        + bearer(token)
        + ("idempotency-key: " + key + "\r\naccept: " + accept + "\r\n")
        + ("content-type: application/json\r\nContent-Length: " + json.length() + "\r\n\r\n")
        + json;
  }

  private String head(String method, int gateway, String path) {
    boolean cross = isCrossOrigin(gateway);
    return (method + " " + path + " HTTP/1.1\r\nHost: " + gateways.get(gateway).getRawAuthority())
        + "\r\nConnection: keep-alive\r\nSec-Fetch-Mode: cors\r\nSec-Fetch-Dest: empty\r\n"
        + (cross ? "Sec-Fetch-Site: same-site\r\n" : "Sec-Fetch-Site: same-origin\r\n")
        + (cross || method.equals("POST") ? origin() : "")
        + AGENT;
  }

  private String origin() {
    URI own = gateways.get(home);
    return "Origin: " + own.getScheme() + "://" + own.getRawAuthority() + "\r\n";
  }

  private static String bearer(String token) {
    return "authorization: Bearer " + token + "\r\n";
  }
}
