package gavel.gateway.json;

/**
 * An answer that settles nothing: bad input, a missing right, or a cluster that could not say. It
 * is thrown without a stack trace, since it reports on the request and not on the code.
 */
public final class Problem extends RuntimeException {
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

  public int status() {
    return status;
  }

  public String code() {
    return code;
  }

  public String detail() {
    return detail;
  }
}
