package gavel.auction.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.auction.state.Records;
import java.util.HexFormat;

/**
 * Names the settlement of a lot. The id is the same even if a restored backup closes the lot again,
 * so it cannot be booked twice. Accounts systems hold these ids, so the encoding may never change.
 */
final class SettlementIds {
  private static final int BYTES = 16;

  private SettlementIds() {}

  /** No id contains a zero byte. */
  static String of(String sale, String lot) {
    byte[] digest = Records.sha256(("S" + sale + '\0' + lot + '\0').getBytes(UTF_8));
    return "stl_" + HexFormat.of().formatHex(digest, 0, BYTES);
  }
}
