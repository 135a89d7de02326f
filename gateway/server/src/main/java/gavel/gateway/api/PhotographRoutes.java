package gavel.gateway.api;

import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.LotJson;
import gavel.gateway.json.Problem;
import gavel.gateway.photographs.Images;
import gavel.gateway.photographs.Matching;
import gavel.gateway.photographs.PhotographStore;
import gavel.gateway.photographs.Size;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.Query;
import gavel.protocol.directory.Ask;
import gavel.protocol.house.ReadHouse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Matches files to lots, keeps the copies that their sender has resized, and serves them. */
final class PhotographRoutes {
  static final int MAX_BODY = 8 << 20;

  /** Of an upload: as it came, without its metadata, and on its way to the store. */
  static final int COPIES = 3;

  private static final int MAX_NAMES = 100_000;

  /** A folder's name, a slash and a file's name. */
  private static final int MAX_NAME_CHARS = 511;

  private static final int MAX_OF_A_LOT = 50;
  private static final int PAGE = 1_000;

  private PhotographRoutes() {}

  /** Runs a route only for the sale's own house. */
  static Consumer<ApiCall> inOwnSale(Consumer<ApiCall> route) {
    return call -> call.withSale(_ -> route.accept(call));
  }

  /** The revision is read first, so that it is no newer than any lot. */
  static void match(ApiCall call) {
    call.withSale(sale -> ifKeptSafely(call, () -> match(call, sale.getRevision())));
  }

  /** A restore from the archive would lack what a gateway with no way to it had confirmed. */
  private static void ifKeptSafely(ApiCall call, Runnable next) {
    if (!call.lane().photographs().lacksArchive()) {
      next.run();
      return;
    }
    var read = ReadHouse.newBuilder().setHouse(call.request().caller().house());
    call.ask(
        Ask.newBuilder().setReadHouse(read).build(),
        answer -> {
          if (answer.getHouse().getHasArchive()) {
            throw new Problem(
                409,
                "no_photograph_store",
                "start every gateway with the ledgers' --archive to keep photographs");
          }
          next.run();
        });
  }

  private static void match(ApiCall call, long revision) {
    call.lane().photographs().requireStore();
    Request request = call.request();
    call.offLane(
        call.lane().fileReaders(),
        () ->
            new Matching(request.fields().only("names").texts("names", MAX_NAMES, MAX_NAME_CHARS)),
        matching -> readLots(call, matching, revision, ""));
  }

  private static void readLots(ApiCall call, Matching matching, long revision, String after) {
    call.renewDeadline();
    call.read(
        call.request().query(Query.Kind.LOTS).setAfter(after).setLimit(PAGE),
        result -> {
          LotPage page = ApiCall.unrefused(result).getLots();
          page.getLotsList().forEach(matching::consider);
          return page.getNext();
        },
        next -> {
          if (next.isEmpty()) {
            call.offLane(
                call.lane().fileReaders(),
                () ->
                    Responses.ok(
                        out -> matches(out.number("revision", revision), matching.finish())),
                call::reply);
          } else {
            readLots(call, matching, revision, next);
          }
        });
  }

  private static void matches(JsonWriter out, Matching.Matches matches) {
    out.objects(
            "lots",
            matches.lots().entrySet(),
            (inner, lot) ->
                inner
                    .text("lot", lot.getKey())
                    .text("title", matches.titles().getOrDefault(lot.getKey(), ""))
                    .texts("names", lot.getValue()))
        .objects(
            "unmatched",
            matches.unmatched(),
            (inner, file) -> inner.text("name", file.name()).text("reason", file.reason()))
        .objects(
            "sizes",
            List.of(Size.values()),
            (inner, size) -> inner.text("size", size.file()).number("pixels", size.pixels()));
  }

  static void isStored(ApiCall call) {
    PhotographStore store = call.lane().photographs();
    String id = idOf(call, call.request().id("sha256"));
    call.offLane(
        store.uploaders(),
        () -> store.hasEverySize(id),
        stored -> call.reply(Responses.ok(out -> out.flag("stored", stored))));
  }

  static void keep(ApiCall call) {
    PhotographStore store = call.lane().photographs();
    String id = idOf(call, call.request().id("sha256"));
    Size size = Size.of(call.request().id("size"));
    call.offLane(
        store.uploaders(),
        () -> store.keep(PhotographAccess.useBy(call), id, size, call.request().body()),
        created -> call.reply(Responses.saved(created, out -> out.flag("stored", true))));
  }

  static void attach(ApiCall call) {
    ifKeptSafely(call, () -> attachKept(call));
  }

  private static void attachKept(ApiCall call) {
    PhotographStore store = call.lane().photographs();
    List<Images.Upload> uploads =
        call.request().fields().only("photographs").objects("photographs", MAX_OF_A_LOT).stream()
            .map(file -> upload(call, file.only("name", "sha256")))
            .toList();
    call.offLane(
        store.uploaders(),
        () -> uploads.stream().filter(upload -> !store.hasEverySize(upload.id())).findFirst(),
        missing -> {
          if (missing.isPresent()) {
            throw Problem.invalid("send every size of " + missing.get().name() + " first");
          }
          var ids = uploads.stream().map(Images.Upload::id).collect(Collectors.toSet());
          PhotographAccess.record(call, ids, () -> addToLot(call, uploads));
        });
  }

  private static void addToLot(ApiCall call, List<Images.Upload> uploads) {
    CatalogueRoutes.amend(
        call,
        (_, spec) ->
            spec.toBuilder()
                .clearImages()
                .addAllImages(Images.with(spec.getImagesList(), uploads))
                .build(),
        (changed, lot) -> Responses.saved(changed, out -> LotJson.entry(out, lot)));
  }

  private static Images.Upload upload(ApiCall call, Fields file) {
    return new Images.Upload(
        file.text("name", MAX_NAME_CHARS), idOf(call, file.text("sha256", MAX_NAME_CHARS)));
  }

  private static String idOf(ApiCall call, String sha256) {
    return PhotographStore.id(call.request().caller().house(), sha256);
  }

  static void serve(ApiCall call) {
    PhotographStore store = call.lane().photographs();
    String id = call.request().id("photograph");
    Size size = Size.of(call.request().id("size"));
    byte[] cached = store.cached(id, size);
    Consumer<byte[]> reply =
        file -> PhotographAccess.check(call, id, audience -> call.reply(jpeg(file, audience)));
    if (cached != null) {
      reply.accept(cached);
    } else {
      call.offLane(store.readers(), () -> store.read(id, size), reply);
    }
  }

  private static FullHttpResponse jpeg(byte[] file, PhotographAccess.Audience audience) {
    FullHttpResponse response = Responses.bytes(200, "image/jpeg", file);
    boolean isPublic = audience == PhotographAccess.Audience.ANYONE;
    response
        .headers()
        .set(
            HttpHeaderNames.CACHE_CONTROL,
            isPublic ? "public, max-age=31536000, immutable" : "no-store")
        .set("x-content-type-options", "nosniff");
    return response;
  }
}
