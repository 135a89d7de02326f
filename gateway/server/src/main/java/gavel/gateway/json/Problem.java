package gavel.gateway.json;

import gavel.protocol.auction.Refusal;
import gavel.routing.Failure;

/**
 * An answer that settles nothing: bad input, a missing right, or a cluster that could not say. It
 * is thrown without a stack trace, since it reports on the request and not on the code.
 */
public final class Problem extends RuntimeException {
  private static final String NO_SUCH_SALE = "there is no such sale";

  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;
  private final String detail;

  public Problem(int status, String code, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.code = code;
    this.detail = detail;
  }

  public static Problem invalid(String detail) {
    return new Problem(400, "invalid", detail);
  }

  public static Problem unauthorized(String detail) {
    return new Problem(401, "unauthorized", detail);
  }

  public static Problem forbidden(String detail) {
    return new Problem(403, "forbidden", detail);
  }

  public static Problem notFound(String detail) {
    return new Problem(404, "not_found", detail);
  }

  public static Problem tooLarge(String detail) {
    return new Problem(413, "too_large", detail);
  }

  /** For what a broadcaster does not serve. */
  public static Problem useGateway(String detail) {
    return new Problem(
        421, "use_gateway", detail + ": this is a broadcaster, so send it to a gateway");
  }

  /** What to tell a client when the ledgers gave no answer. */
  public static Problem of(Failure failure) {
    return switch (failure) {
      case NO_SUCH_SALE -> new Problem(404, "no_such_sale", NO_SUCH_SALE);
      case NO_QUORUM ->
          new Problem(
              503, "no_quorum", "the ledgers have no quorum, and this attempt was not recorded");
      case OVERLOADED ->
          new Problem(503, "overloaded", "a queue is full, and this attempt was not recorded");
      case UPGRADING ->
          new Problem(
              503,
              "upgrading",
              "this request must wait until every ledger node and gateway has been upgraded");
      case NO_ROOM -> tooLarge("a disk is filling, and this house has had its share of it");
      case NO_PLACE_AT_HOME ->
          new Problem(
              409,
              "no_place_at_home",
              "no shard lies within that home; one region needs a cell wholly inside it, and several need a cell that spans three of them and no other");
      case PLACED_ELSEWHERE ->
          new Problem(
              409,
              "placed_elsewhere",
              "a sale or a profile already lies outside that home, and cannot move; give a new sale a new id, with ?home= if the house's home cannot change");
      case RECOVERING ->
          new Problem(
              503, "recovering", "the sale is held until an operator has finished a recovery");
      case REVOKED ->
          new Problem(401, "token_revoked", "this sign-in has been revoked; sign in again");
      case OUTCOME_UNKNOWN ->
          new Problem(
              503, "outcome_unknown", "this attempt may yet be recorded; retry with the same key");
      case NO_LEASE ->
          new Problem(
              503,
              "outcome_unknown",
              "this gateway has lost its lease on the sale; retry with the same key at another");
    };
  }

  public int status() {
    return status;
  }

  public String code() {
    return code;
  }

  public String detail() {
    return detail;
  }

  /** A sale that its ledgers hide must read just as one that the directory does not know. */
  public static String detailOf(Refusal refusal) {
    return refusal.getCode().equals("no_such_sale") ? NO_SUCH_SALE : refusal.getDetail();
  }
}
