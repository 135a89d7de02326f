package gavel.accounts;

/** A request that the receiver answers with a problem document. */
public final class Refused extends RuntimeException {
  private final int status;
  private final String code;

  public Refused(int status, String code, String detail) {
    super(detail, null, false, false);
    this.status = status;
    this.code = code;
  }

  int status() {
    return status;
  }

  String code() {
    return code;
  }
}
