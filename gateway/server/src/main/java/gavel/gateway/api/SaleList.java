package gavel.gateway.api;

import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.gateway.json.SaleJson;
import gavel.protocol.ProfilePlaces;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ListSales;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One page of a house's sales. The directory names those that may be wanted, and their shards say
 * which are.
 */
final class SaleList {
  /** A filter may pass over this many sales at a time, and a page may end short after so many. */
  private static final int BATCH = 200;

  private static final int MAX_BATCHES = 10;
  private static final int MAX_BYTES = 512 << 10;

  private final ApiCall call;
  private final Actor actor;
  private final ListSales.Builder ask;
  private final int limit;
  private final @Nullable Boolean finished;
  private final List<Consumer<JsonWriter>> sales = new ArrayList<>();
  private boolean incomplete;
  private int batches;
  private int bytes;

  private SaleList(
      ApiCall call, Actor actor, ListSales.Builder ask, int limit, @Nullable Boolean finished) {
    this.call = call;
    this.actor = actor;
    this.limit = limit;
    this.finished = finished;
    this.ask =
        ask.setOnlyUnfinished(Boolean.FALSE.equals(finished))
            .setLimit(finished != null || ask.getOnlyPublic() ? Math.max(limit, BATCH) : limit);
  }

  static void ofStaff(ApiCall call) {
    Request request = call.request();
    String order = request.parameter("order");
    if (!List.of("", "oldest", "newest").contains(order)) {
      throw Problem.invalid("order must be oldest or newest");
    }
    start(
        call,
        request.caller().actor().build(),
        ListSales.newBuilder()
            .setHouse(request.caller().house())
            .setNewestFirst(order.equals("newest")));
  }

  static void ofPublic(ApiCall call) {
    start(call, Actor.getDefaultInstance(), publicOf(call.request().id("house")));
  }

  /** Finds the cluster's only house, or "" unless there is one and it lists a sale. */
  static void frontHouse(ApiCall call, Consumer<String> done) {
    call.lane()
        .router()
        .ask(
            Ask.newBuilder().setListSales(ListSales.getDefaultInstance()).build(),
            outcome ->
                call.step(
                    () -> {
                      String house =
                          outcome instanceof Outcome.Done<Answer>(Answer answer)
                              ? answer.getSales().getSoleHouse()
                              : "";
                      if (house.isEmpty()) {
                        done.accept("");
                        return;
                      }
                      var list =
                          new SaleList(call, Actor.getDefaultInstance(), publicOf(house), 1, null);
                      list.read(0, _ -> done.accept(list.sales.isEmpty() ? "" : house));
                    }));
  }

  private static ListSales.Builder publicOf(String house) {
    return ListSales.newBuilder().setHouse(house).setNewestFirst(true).setOnlyPublic(true);
  }

  private static void start(ApiCall call, Actor actor, ListSales.Builder ask) {
    Request request = call.request();
    Boolean finished = request.parameters("finished").isEmpty() ? null : request.flag("finished");
    String after = request.parameter("after");
    var list = new SaleList(call, actor, ask, request.limit(), finished);
    list.read(
        after.isEmpty() ? 0 : DirectoryCursor.open(after, secrets(call)),
        next -> call.offLane(() -> list.page(next), call::reply));
  }

  /** Ends with the position to go on from, or 0. */
  private void read(long after, LongConsumer done) {
    call.ask(
        Ask.newBuilder().setListSales(ask.setAfter(after)).build(),
        answer -> {
          Answer.Sales listed = answer.getSales();
          if (!listed.getNarrowed() && (ask.getNewestFirst() || finished != null)) {
            throw new Problem(
                503, "upgrading", "this list must wait until every ledger node has been upgraded");
          }
          SaleViews.read(call, actor, listed.getSalesList(), views -> take(listed, views, done));
        });
  }

  private void take(Answer.Sales listed, SaleViews views, LongConsumer done) {
    for (int i = 0; i < listed.getSalesCount(); i++) {
      if (isFull()) {
        done.accept(listed.getSales(i - 1).getPosition());
        return;
      }
      add(listed.getSales(i).getSale(), views);
    }
    if (listed.getNext() == 0 || isFull() || ++batches == MAX_BATCHES || !listed.getNarrowed()) {
      done.accept(listed.getNext());
    } else {
      read(listed.getNext(), done);
    }
  }

  /**
   * Staff are told of a sale that cannot be read just now, but the public only that there is one.
   */
  private void add(String id, SaleViews views) {
    SaleView sale = views.found.get(id);
    if (sale != null && isWanted(sale)) {
      sales.add(out -> SaleJson.sale(out, sale));
      bytes += sale.getSerializedSize();
    } else if (views.unavailable.contains(id) && !ProfilePlaces.isOne(id)) {
      if (ask.getOnlyPublic()) {
        incomplete = true;
      } else {
        sales.add(out -> out.text("sale", id).flag("unavailable", true));
      }
    }
  }

  private boolean isFull() {
    return sales.size() == limit || bytes >= MAX_BYTES;
  }

  private boolean isWanted(SaleView sale) {
    return sale.getHouse().equals(ask.getHouse())
        && (!ask.getOnlyPublic() || sale.getTerms().getVisibility() == SaleTerms.Visibility.PUBLIC)
        && (finished == null || finished == (sale.getLots() > 0 && sale.getOpenLots() == 0));
  }

  private FullHttpResponse page(long next) {
    return Responses.ok(
        out -> {
          out.objects("sales", sales, (item, sale) -> sale.accept(item))
              .textOrNull("next", next == 0 ? "" : DirectoryCursor.seal(next, secrets(call)));
          if (incomplete) {
            out.flag("incomplete", true);
          }
        });
  }

  private static List<String> secrets(ApiCall call) {
    return call.lane().config().tokenSecrets();
  }
}
