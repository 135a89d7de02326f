package gavel.routing;

/**
 * Whose turn a connection's input and commands take. Each house has two shares, so that its own
 * newcomers cannot starve those who were bidding before them.
 *
 * @param house that of all the connection's tokens so far, or "" if there is none
 * @param isEstablished whether it is staff's, or a bidder's who has had a receipt
 */
public record Share(String house, boolean isEstablished) {
  public static final Share UNKNOWN = new Share("", false);
}
