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

  /** A negative {@code since} is left out. */
  public static String watch(Lot lot, long since) {
    return "{\"type\":\"watch\"," + names(lot) + (since < 0 ? "" : ",\"since\":" + since) + "}";
  }

  public static String bid(Lot lot, String key, long amount, boolean max) {
    return "{\"type\":\"bid\","
        + names(lot)
        + ",\"key\":\""
        + key
        + "\","
        + terms(amount, max)
        + "}";
  }

  public static String httpBid(
      String host, String token, Lot lot, String key, long amount, boolean max) {
    String body = "{" + terms(amount, max) + "}";
    return ("POST /v1/sales/" + lot.sale().id() + "/lots/" + lot.id() + "/bids HTTP/1.1\r\n")
        + ("Host: " + host + "\r\nAuthorization: Bearer " + token + "\r\n")
        + ("Idempotency-Key: " + key + "\r\nContent-Type: application/json\r\n")
        + ("Content-Length: " + body.length() + "\r\n\r\n" + body);
  }

  private static String names(Lot lot) {
    return "\"sale\":\"" + lot.sale().id() + "\",\"lot\":\"" + lot.id() + "\"";
  }

  private static String terms(long amount, boolean max) {
    return "\"amount\":" + amount + (max ? ",\"kind\":\"max\"" : "");
  }
}
