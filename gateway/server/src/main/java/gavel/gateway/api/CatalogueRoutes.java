package gavel.gateway.api;

import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.NamedValue;
import gavel.protocol.auction.Facet;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotFilter;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleView;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Browsing a catalogue, and changing a part of one of its entries. */
final class CatalogueRoutes {
  static final String[] FILTERS = {"attribute", "min_estimate", "max_estimate", "sort"};
  private static final int MAX_ATTRIBUTES = 30;

  private CatalogueRoutes() {}

  static void list(ApiCall call) {
    LotFilter filter = filter(call.request());
    Query.Builder query =
        filter.equals(LotFilter.getDefaultInstance())
            ? call.request().query(Query.Kind.LOTS)
            : call.request().query(Query.Kind.FILTERED_LOTS).setFilter(filter);
    call.publicQuery(query, LotRoutes::page);
  }

  private static LotFilter filter(Request request) {
    List<String> lines = request.parameters("attribute");
    if (lines.size() > MAX_ATTRIBUTES) {
      throw Problem.invalid("attribute may be given " + MAX_ATTRIBUTES + " times");
    }
    return LotFilter.newBuilder()
        .addAllAttributes(lines.stream().map(CatalogueRoutes::attribute).toList())
        .setMinEstimate(amount(request, "min_estimate"))
        .setMaxEstimate(amount(request, "max_estimate"))
        .setByEstimate(
            switch (request.parameter("sort")) {
              case "", "lot" -> 0;
              case "estimate" -> 1;
              case "-estimate" -> -1;
              default -> throw Problem.invalid("sort must be lot, estimate or -estimate");
            })
        .build();
  }

  private static String attribute(String given) {
    String[] parts = Fields.checkText("attribute", given, Fields.MAX_LINE_CHARS).split(":", 2);
    if (parts.length < 2) {
      throw Problem.invalid("attribute must be NAME:VALUE");
    }
    return new NamedValue(parts[0].strip(), parts[1].strip()).line();
  }

  private static long amount(Request request, String name) {
    String amount = request.parameter(name);
    if (!amount.matches("([1-9][0-9]{0,15})?")) {
      throw Problem.invalid(name + " must be a whole number of minor units, from 1");
    }
    return amount.isEmpty() ? 0 : Long.parseLong(amount);
  }

  static void attributes(ApiCall call) {
    call.publicQuery(
        call.request().query(Query.Kind.FACETS),
        result ->
            Responses.page(
                "attributes",
                result.getLots().getFacetsList(),
                CatalogueRoutes::facet,
                result.getLots().getNext()));
  }

  private static void facet(JsonWriter out, Facet facet) {
    out.text("name", facet.getName())
        .objects(
            "values",
            facet.getValuesList(),
            (inner, each) -> inner.text("value", each.getValue()).number("lots", each.getLots()));
  }

  static void publicBids(ApiCall call) {
    call.publicQuery(
        call.request().query(Query.Kind.PUBLIC_BIDS).setLot(call.request().lot()),
        result ->
            Responses.ok(
                out ->
                    out.objects(
                        "bids",
                        result.getHistory().getEventsList(),
                        (inner, bid) ->
                            inner
                                .time("at", bid.getAt())
                                .number("price", bid.getPrice())
                                .flag("earlier_bids", bid.getWasHeld()))));
  }

  static void edit(ApiCall call) {
    call.request().requireObject();
    // An edit that changes nothing is saved too, since only the ledger knows whether it is a retry.
    withEntry(
        call,
        (sale, lot) -> {
          LotSpec spec =
              LotJson.edited(lot.getSpec(), call.request().fields(), SaleJson.zone(sale));
          Set<String> added = PhotographAccess.idsIn(List.of(spec));
          added.removeAll(PhotographAccess.idsIn(List.of(lot.getSpec())));
          PhotographAccess.record(
              call,
              added,
              () ->
                  save(
                      call,
                      sale,
                      spec,
                      saved -> Responses.ok(out -> LotJson.fullEntry(out, saved))));
        });
  }

  /**
   * Saves what {@code change} makes of the lot's entry, unless a colleague has changed that since
   * it was read. {@code render} is told whether anything changed.
   */
  static void amend(
      ApiCall call,
      BiFunction<SaleView, LotSpec, LotSpec> change,
      BiFunction<Boolean, LotEntry, FullHttpResponse> render) {
    withEntry(
        call,
        (sale, lot) -> {
          LotSpec spec = change.apply(sale, lot.getSpec());
          if (spec.equals(lot.getSpec())) {
            call.reply(render.apply(false, lot));
          } else {
            save(call, sale, spec, saved -> render.apply(true, saved));
          }
        });
  }

  private static void withEntry(ApiCall call, BiConsumer<SaleView, LotEntry> then) {
    Request request = call.request();
    call.withTerms(
        sale ->
            call.read(
                request.query(Query.Kind.LOT).setLot(request.lot()),
                result -> ApiCall.unrefused(result).getLot(),
                lot -> then.accept(sale, lot)));
  }

  private static void save(
      ApiCall call, SaleView sale, LotSpec spec, Function<LotEntry, FullHttpResponse> render) {
    var command = call.request().command().setPutLot(spec);
    if (!command.hasBasedOn()) {
      command.setBasedOn(sale.getRevision());
    }
    call.command(call.request().readBy(sale, command), saved -> render.apply(saved.getLot()));
  }
}
