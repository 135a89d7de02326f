package gavel.client;

import java.util.List;

/**
 * What a bidder agrees to in one edition of a sale. Rates are in basis points.
 *
 * @param premium marginal tiers, ascending
 * @param taxBps the tax on the premium, for a lot that has no tax code
 */
public record Sale(
    String sale,
    String title,
    String currency,
    List<Tier> premium,
    int taxBps,
    List<TaxCode> taxCodes,
    long edition) {
  /** The premium on the part of a hammer price above {@code from}, in minor units. */
  public record Tier(long from, int bps) {}

  /** The taxes of the lots that name this code. */
  public record TaxCode(String code, int hammerBps, int premiumBps) {}
}
