package gavel.gateway.auth;

import java.util.Set;

/**
 * Tells the accounts that anyone can make, and so have in any number.
 *
 * @param providersHouses those that take whomever their provider signs in
 */
public record SelfMade(Set<String> providersHouses) {
  /** It has the reserved form, so no provider's subject can make such an id. */
  public static final String MAILED_ID_PREFIX = "https://mail.invalid|";

  public boolean includes(Caller bidder) {
    return bidder.name().startsWith(MAILED_ID_PREFIX) || providersHouses.contains(bidder.house());
  }
}
