package gavel.gateway.api;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;

import gavel.gateway.auth.Caller;
import gavel.gateway.json.Problem;
import gavel.gateway.photographs.Images;
import gavel.gateway.photographs.PhotographStore;
import gavel.gateway.photographs.Uses.Use;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A photograph is public only while a sale that uses it is published. */
final class PhotographAccess {
  private static final int PAGE = 1_000;
  private static final Set<String> GONE = Set.of("no_such_sale", "sale_deleted");

  enum Audience {
    ANYONE,
    STAFF
  }

  private PhotographAccess() {}

  /** Carries on with who may see a stored photograph, or replies 404 if the caller may not. */
  static void check(ApiCall call, String id, Consumer<Audience> next) {
    PhotographStore store = call.lane().photographs();
    List<Use> known = store.cachedUses(id);
    if (known != null && (known.isEmpty() || known.stream().anyMatch(store.published()::has))) {
      check(call, known, () -> readUses(call, id, next), next);
    } else {
      readUses(call, id, next);
    }
  }

  private static void readUses(ApiCall call, String id, Consumer<Audience> next) {
    PhotographStore store = call.lane().photographs();
    call.offLane(
        store.readers(),
        () -> store.readUses(id),
        uses -> check(call, uses, () -> call.reply(Api.response(PhotographStore.missing())), next));
  }

  private static void check(
      ApiCall call, List<Use> uses, Runnable hidden, Consumer<Audience> next) {
    var published = call.lane().photographs().published();
    long now = call.lane().loop().millis();
    if (uses.isEmpty() || uses.stream().anyMatch(use -> published.isTrusted(use, now))) {
      next.accept(Audience.ANYONE);
    } else {
      askEach(call, uses, hidden, next);
    }
  }

  private static void askEach(
      ApiCall call, List<Use> uses, Runnable hidden, Consumer<Audience> next) {
    if (uses.isEmpty()) {
      hidden.run();
      return;
    }
    Use use = uses.getFirst();
    List<Use> rest = uses.subList(1, uses.size());
    var published = call.lane().photographs().published();
    Consumer<Result> judge =
        result -> {
          boolean exists = result.hasSale();
          if (exists && result.getSale().getTerms().getVisibility() != SaleTerms.Visibility.DRAFT) {
            published.add(use, call.lane().loop().millis());
            next.accept(Audience.ANYONE);
          } else {
            published.remove(use);
            boolean isCallersDraft = exists && isStaffOf(call, use);
            askEach(call, rest, isCallersDraft ? () -> next.accept(Audience.STAFF) : hidden, next);
          }
        };
    call.fetch(
        HouseShards.progressOf(use.house(), use.sale()).setKind(Query.Kind.SALE).build(),
        outcome ->
            call.step(
                () -> {
                  Result result = HouseShards.resultOf(outcome);
                  if (result.hasSale()
                      || GONE.contains(result.getRefusal().getCode())
                      || outcome.equals(new Outcome.Failed<>(Failure.NO_SUCH_SALE))) {
                    judge.accept(result);
                  } else if (published.has(use)) {
                    // An outage takes no photograph off the pages.
                    next.accept(Audience.ANYONE);
                  } else {
                    throw Problem.of(Failure.NO_QUORUM);
                  }
                }));
  }

  private static boolean isStaffOf(ApiCall call, Use use) {
    if (call.request().header(HttpHeaderNames.AUTHORIZATION) == null) {
      return false;
    }
    Caller caller = call.request().caller();
    return caller.role().isStaff()
        && caller.house().equals(use.house())
        && caller.covers(use.sale());
  }

  /** The use that a call in a sale makes of a photograph. */
  static Use useBy(ApiCall call) {
    return new Use(call.request().caller().house(), call.request().sale());
  }

  /** Of the uploaded photographs that the lots name. */
  static Set<String> idsIn(List<LotSpec> lots) {
    return lots.stream()
        .flatMap(lot -> lot.getImagesList().stream())
        .flatMap(image -> Images.anyIdOf(image).stream())
        .collect(toCollection(HashSet::new));
  }

  /**
   * Call before lots are saved with these photographs, which may be another sale's. Those that the
   * sale has already need nothing of the store, which may be down.
   */
  static void recordNew(ApiCall call, Set<String> ids, Runnable next) {
    if (ids.isEmpty() || !call.lane().photographs().hasStore()) {
      next.run();
    } else {
      leaveOutKnown(call, new HashSet<>(ids), "", next);
    }
  }

  /** Likewise for the request's one lot, which need not exist yet. */
  static void recordNewInLot(ApiCall call, Set<String> ids, Runnable next) {
    if (ids.isEmpty()) {
      next.run();
      return;
    }
    call.read(
        call.request().query(Query.Kind.LOT).setLot(call.request().lot()),
        result -> idsIn(List.of(result.getLot().getSpec())),
        known -> record(call, ids.stream().filter(not(known::contains)).collect(toSet()), next));
  }

  private static void leaveOutKnown(ApiCall call, Set<String> ids, String after, Runnable next) {
    call.renewDeadline();
    call.read(
        call.request().query(Query.Kind.LOTS).setAfter(after).setLimit(PAGE),
        result -> {
          LotPage page = ApiCall.unrefused(result).getLots();
          ids.removeAll(idsIn(page.getLotsList().stream().map(LotEntry::getSpec).toList()));
          return page.getNext();
        },
        more -> {
          if (more.isEmpty() || ids.isEmpty()) {
            record(call, ids, next);
          } else {
            leaveOutKnown(call, ids, more, next);
          }
        });
  }

  /** As {@link #recordNew}, for a caller that knows them to be new. */
  static void record(ApiCall call, Set<String> ids, Runnable next) {
    PhotographStore store = call.lane().photographs();
    if (ids.isEmpty() || !store.hasStore()) {
      next.run();
      return;
    }
    Use use = useBy(call);
    call.offLane(store.uploaders(), () -> store.addUse(use, ids), _ -> next.run());
  }
}
