package gavel.routing;

/**
 * Whose turn a connection's input and commands take. Each house has two shares, so that its own
 * newcomers cannot starve those who were bidding before them.
 *
 * @param house the only one in which the connection acts, or "" if it may act in any
 * @param isEstablished whether it is staff's, or a bidder's who has had a receipt
 */
public record Share(String house, boolean isEstablished) {
  public static final Share UNKNOWN = new Share("", false);
}
