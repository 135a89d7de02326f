package gavel.gateway.broadcaster;

import gavel.gateway.RatedRequests;
import gavel.gateway.admission.Client;
import gavel.gateway.admission.Places;
import gavel.gateway.api.Api;
import gavel.gateway.json.Problem;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Answers what a bidder's page reads of its sale, so that neither a bid nor a close sends its crowd
 * to dial the gateways. Staff's reads can be long, and others depend on a gateway's settings.
 */
final class StreamReads {
  private final Api.Lane api;
  private final RatedRequests requests;

  StreamReads(Api.Lane api, Shared shared) {
    this.api = api;
    requests = new RatedRequests(api, shared.limits, shared.metrics);
  }

  /**
   * @param network whom the read counts against if it has no good token
   */
  void handle(
      FullHttpRequest request,
      Client network,
      Places.Place place,
      BooleanSupplier awaited,
      Consumer<FullHttpResponse> reply) {
    Client client = Client.of(request.headers(), () -> network, api.tokens());
    if (!request.uri().startsWith("/v1/sales/")
        || (client instanceof Client.Person person && person.staff())) {
      reply.accept(Api.response(Problem.useGateway("this read was not served")));
    } else {
      requests.handle(request, client, place, awaited, reply);
    }
  }
}
