package gavel.gateway.api;

import gavel.gateway.json.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;

/** A response that keeps its cause, so that it can be counted without being parsed. */
public final class ProblemResponse extends DefaultFullHttpResponse {
  private final Problem problem;

  ProblemResponse(Problem problem, FullHttpResponse rendered) {
    super(
        rendered.protocolVersion(),
        rendered.status(),
        rendered.content(),
        rendered.headers(),
        rendered.trailingHeaders());
    this.problem = problem;
  }

  /** Every copy and duplicate is made by this. */
  @Override
  public FullHttpResponse replace(ByteBuf content) {
    return new ProblemResponse(problem, super.replace(content));
  }

  public Problem problem() {
    return problem;
  }
}
