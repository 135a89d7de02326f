package gavel.gateway.api;

import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import gavel.protocol.directory.SalePlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Reads many sales with one confirmed read for each shard that has any of them. */
final class SaleViews {
  /** Each may have a long description. */
  private static final int SALES_A_READ = 100;

  /** Those that exist, and that the caller may see. */
  final Map<String, SaleView> found = new HashMap<>();

  /** Those whose shard did not answer. */
  final Set<String> unavailable = new HashSet<>();

  private final ApiCall call;
  private final Actor actor;
  private final Consumer<SaleViews> done;
  private int reading = 1;

  private SaleViews(ApiCall call, Actor actor, Consumer<SaleViews> done) {
    this.call = call;
    this.actor = actor;
    this.done = done;
  }

  static void read(ApiCall call, Actor actor, List<SalePlacement> sales, Consumer<SaleViews> done) {
    var views = new SaleViews(call, actor, done);
    Map<Integer, List<String>> byShard = new TreeMap<>();
    sales.forEach(
        sale ->
            byShard.computeIfAbsent(sale.getShard(), _ -> new ArrayList<>()).add(sale.getSale()));
    byShard
        .values()
        .forEach(
            ids -> ids.stream().gather(Gatherers.windowFixed(SALES_A_READ)).forEach(views::read));
    views.countOne();
  }

  private void read(List<String> ids) {
    reading++;
    var query =
        Query.newBuilder()
            .setActor(actor)
            .setKind(Query.Kind.SALE)
            .setSale(ids.getFirst())
            .addAllSales(ids);
    call.fetch(
        query.build(),
        outcome -> {
          Result result = HouseShards.resultOf(outcome);
          if (result.hasSales()) {
            result.getSales().getSalesList().forEach(sale -> found.put(sale.getSale(), sale));
          } else {
            unavailable.addAll(ids);
          }
          call.step(this::countOne);
        });
  }

  private void countOne() {
    if (--reading == 0) {
      done.accept(this);
    }
  }
}
