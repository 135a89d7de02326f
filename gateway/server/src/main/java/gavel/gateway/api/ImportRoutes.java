package gavel.gateway.api;

import gavel.catalogue.BidderList;
import gavel.catalogue.Catalogue;
import gavel.catalogue.Hints;
import gavel.protocol.auction.Query;
import java.util.stream.Stream;

/** Catalogues and lists of bidders, sent as the files that a house saved. */
final class ImportRoutes {
  static final String[] QUERY =
      Stream.concat(Stream.of("dry_run"), Hints.NAMES.stream()).toArray(String[]::new);

  private ImportRoutes() {}

  static void catalogue(ApiCall call) {
    var file = new ImportFile(call, Catalogue::read);
    if (call.request().flag("dry_run")) {
      call.withSale(file::start);
    } else {
      call.withTerms(file::start);
    }
  }

  static void bidders(ApiCall call) {
    call.withSale(new ImportFile(call, BidderList::read)::start);
  }

  static void progress(ApiCall call) {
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
