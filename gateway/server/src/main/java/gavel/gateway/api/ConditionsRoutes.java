package gavel.gateway.api;

import gavel.auction.bidders.SaleConditions;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Conditions;
import gavel.protocol.auction.PutConditions;
import gavel.protocol.auction.Query;

/** A sale's conditions. They are apart from its terms, which every watcher is sent. */
final class ConditionsRoutes {
  /** JSON may spell one character as two escapes of six bytes. */
  static final int MAX_BODY = 12 * SaleConditions.MAX_CHARS + Route.SMALL_BODY;

  private ConditionsRoutes() {}

  static void put(ApiCall call) {
    Fields fields = call.request().fields().only("text", "reason");
    if (!fields.isText("text")) {
      throw Problem.invalid("text is required; an empty one withdraws the conditions");
    }
    Command.Builder command = call.request().command(fields);
    var put =
        PutConditions.newBuilder().setText(fields.optionalText("text", SaleConditions.MAX_CHARS));
    if (command.hasBasedOn()) {
      put.setReplaces(Math.clamp(command.getBasedOn(), 0, Integer.MAX_VALUE));
    }
    call.command(command.clearBasedOn().setPutConditions(put).build(), SaleRoutes::sale);
  }

  static void get(ApiCall call) {
    Query.Builder query = call.request().query(Query.Kind.CONDITIONS);
    for (String version : call.request().parameters("version")) {
      if (!version.matches("[1-9][0-9]{0,8}")) {
        throw Problem.invalid("version must be a whole number above 0");
      }
      query.setConditionsVersion(Integer.parseInt(version));
    }
    call.query(
        query,
        result -> {
          Conditions found = result.getConditions();
          return Responses.ok(
              out ->
                  out.number("version", found.getVersion())
                      .text("text", found.getText())
                      .time("at", found.getAt()));
        });
  }
}
