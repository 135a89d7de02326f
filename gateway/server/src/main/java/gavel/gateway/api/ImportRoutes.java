package gavel.gateway.api;

import gavel.catalogue.BadFile;
import gavel.catalogue.BidderList;
import gavel.catalogue.Catalogue;
import gavel.catalogue.Fault;
import gavel.catalogue.Hints;
import gavel.catalogue.Listing;
import gavel.gateway.json.Answer;
import gavel.gateway.json.Json;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Change;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Imported;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Refusal;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.routing.Failure;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Catalogues and lists of bidders, sent as the files that a house saved. */
final class ImportRoutes {
  static final String[] QUERY =
      Stream.concat(Stream.of("dry_run"), Hints.NAMES.stream()).toArray(String[]::new);

  private ImportRoutes() {}

  static void catalogue(Call call) {
    new ImportFile(call, Catalogue::read).start();
  }

  static void bidders(Call call) {
    new ImportFile(call, BidderList::read).start();
  }

  static void progress(Call call) {
    call.query(
        call.request().query(Query.Kind.IMPORT),
        result ->
            Responses.ok(
                out ->
                    out.number("rows", result.getProgress().getRows())
                        .number("checked", result.getProgress().getChecked())
                        .number("saved", result.getProgress().getSaved())));
  }
}
