package gavel.auction.state;

import com.google.protobuf.ByteString;
import gavel.ports.Results;

/**
 * A command would change a retired sale. It is thrown before anything has changed, and the owner
 * logs the command again once it has revived the sale.
 */
public final class RetiredSale extends RuntimeException implements Results.Deferral {
  private static final long serialVersionUID = 1;

  /** For a sender whose command has waited too long. */
  public static final ByteString RETRY =
      Code.OUTCOME_UNKNOWN
          .result("this past sale's records are being fetched; retry with the same key")
          .toByteString();

  /** For a sender whose share of the disks other revived sales have taken. */
  public static final ByteString NO_ROOM =
      Code.OUTCOME_UNKNOWN
          .result(
              "the ledgers have no room to change another past sale yet; retry later with the same key")
          .toByteString();

  private final String sale;

  RetiredSale(String sale) {
    super(sale, null, false, false);
    this.sale = sale;
  }

  public String sale() {
    return sale;
  }

  @Override
  public ByteString bytes() {
    return RETRY;
  }
}
