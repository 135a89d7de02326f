package gavel.load.wire;

import gavel.load.plan.Lot;

/**
 * What simulated clients send. Their ids and keys need no escaping, so it is put together directly,
 * at a fraction of the cost of a JSON writer.
 */
public final class Say {
  public static final String PING = "{\"type\":\"ping\",\"id\":1}";

  private Say() {}

  public static String auth(String token) {
    return "{\"type\":\"auth\",\"token\":\"" + token + "\"}";
  }

  public static String ping(double id) {
    return "{\"type\":\"ping\",\"id\":" + id + "}";
  }

  /** Each of the fields has its comma before it. */
  public static String join(Lot.Sale sale, String fields) {
    return "{\"type\":\"join\",\"sale\":\"" + sale.id() + "\"" + fields + "}";
  }

  public static String read(int id, String path) {
    return "{\"type\":\"read\",\"id\":" + id + ",\"path\":\"" + path + "\"}";
  }

  /** A negative {@code since} is left out. */
  public static String watch(Lot lot, long since) {
    return "{\"type\":\"watch\","
        + names(lot.sale(), lot.id())
        + (since < 0 ? "" : ",\"since\":" + since)
        + "}";
  }

  public static String bid(Lot lot, String key, long amount, boolean max) {
    return "{\"type\":\"bid\","
        + names(lot.sale(), lot.id())
        + ",\"key\":\""
        + key
        + "\","
        + terms(amount, max)
        + "}";
  }

  /** A page's bid, which names what its bidder was shown. */
  public static String bid(Lot lot, String key, long amount, boolean max, long edition) {
    return ("{\"type\":\"bid\"," + names(lot.sale(), lot.id()) + ",\"key\":\"" + key)
        + ("\",\"amount\":" + amount + ",\"kind\":\"" + (max ? "max" : "exact"))
        + ("\",\"edition\":"
            + edition
            + ",\"max_total\":"
            + Lot.Sale.total(amount * lot.quantity())
            + "}");
  }

  public static String httpBid(
      String host, String token, Lot lot, String key, long amount, boolean max) {
    String body = "{" + terms(amount, max) + "}";
    return ("POST /v1/sales/" + lot.sale().id() + "/lots/" + lot.id() + "/bids HTTP/1.1\r\n")
        + ("Host: " + host + "\r\nAuthorization: Bearer " + token + "\r\n")
        + ("Idempotency-Key: " + key + "\r\nContent-Type: application/json\r\n")
        + ("Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  public static String httpToken(String host, String staffToken, String bidder) {
    String body = "{\"bidder\":\"" + bidder + "\"}";
    return ("POST /v1/tokens HTTP/1.1\r\nHost: " + host + "\r\n")
        + ("Authorization: Bearer " + staffToken + "\r\nContent-Type: application/json\r\n")
        + ("Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  private static String names(Lot.Sale sale, String lot) {
    return "\"sale\":\"" + sale.id() + "\",\"lot\":\"" + lot + "\"";
  }

  private static String terms(long amount, boolean max) {
    return "\"amount\":" + amount + (max ? ",\"kind\":\"max\"" : "");
  }
}
