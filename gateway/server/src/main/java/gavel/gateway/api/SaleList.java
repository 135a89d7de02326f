package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.catalogue.ImportSteps;
import gavel.gateway.json.Bids;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.SalePlacement;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One page of a house's sales: their ids from the directory, and the rest from each one's shard.
 */
final class SaleList {
  private final ApiCall call;
  private final Answer.Sales listed;
  private final Map<String, Outcome<ByteString>> answers = new HashMap<>();

  private SaleList(ApiCall call, Answer.Sales listed) {
    this.call = call;
    this.listed = listed;
  }

  static void start(ApiCall call) {
    Request request = call.request();
    String after = request.parameter("after");
    var ask =
        ListSales.newBuilder()
            .setHouse(request.caller().house())
            .setAfter(after.isEmpty() ? 0 : DirectoryCursor.open(after, secrets(call)))
            .setLimit(request.limit());
    call.ask(
        Ask.newBuilder().setListSales(ask).build(),
        answer -> new SaleList(call, answer.getSales()).askShards());
  }

  private void askShards() {
    for (SalePlacement sale : listed.getSalesList()) {
      var query =
          Query.newBuilder()
              .setActor(call.request().caller().actor())
              .setSale(sale.getSale())
              .setKind(Query.Kind.SUMMARY);
      call.fetch(
          query.build(),
          outcome -> {
            answers.put(sale.getSale(), outcome);
            call.step(this::replyIfComplete);
          });
    }
    replyIfComplete();
  }

  private void replyIfComplete() {
    if (answers.size() == listed.getSalesCount()) {
      call.offLane(this::page, call::reply);
    }
  }

  /** A sale that cannot be read just now is listed; one that this house never created is not. */
  private FullHttpResponse page() {
    List<Consumer<JsonWriter>> sales = new ArrayList<>();
    for (SalePlacement sale : listed.getSalesList()) {
      if (answers.get(sale.getSale()) instanceof Outcome.Done<ByteString>(ByteString bytes)
          && !bytes.equals(ImportSteps.WAIT)
          && !bytes.equals(AuctionMachine.AWAITING_BOOKS)) {
        Result result = Bids.result(bytes);
        if (result.hasSummary()) {
          sales.add(out -> SaleJson.sale(out, result.getSummary().getSale()));
        }
      } else {
        sales.add(out -> out.text("sale", sale.getSale()).flag("unavailable", true));
      }
    }
    return Responses.page(
        "sales",
        sales,
        (out, sale) -> sale.accept(out),
        listed.getNext() == 0 ? "" : DirectoryCursor.seal(listed.getNext(), secrets(call)));
  }

  private static List<String> secrets(ApiCall call) {
    return call.lane().config().tokenSecrets();
  }
}
