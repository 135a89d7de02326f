package gavel.notify;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;

/** Ids as they stand in addresses. */
final class Addresses {
  private Addresses() {}

  static String escape(String id) {
    return URLEncoder.encode(id, UTF_8).replace("+", "%20");
  }

  static String bidder(String bidder) {
    return "/v1/bidders/" + escape(bidder);
  }

  static String sale(String sale) {
    return "/v1/sales/" + escape(sale);
  }

  static String entry(String sale, String lot) {
    return sale(sale) + "/lots/" + escape(lot) + "/entry";
  }
}
