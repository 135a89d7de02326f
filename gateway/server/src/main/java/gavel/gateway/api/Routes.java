package gavel.gateway.api;

import static gavel.gateway.auth.Role.ADMIN;
import static gavel.gateway.auth.Role.BIDDER;
import static gavel.gateway.auth.Role.CLERK;
import static gavel.gateway.auth.Role.VIEWER;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import gavel.gateway.auth.Role;
import gavel.gateway.json.Problem;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every route, with the least role that may use it. */
final class Routes {
  private static final @Nullable Role ANYONE = null;
  private static final String SALE = "/v1/sales/{sale}";
  private static final String LOT = SALE + "/lots/{lot}";
  private static final String BIDDERS = SALE + "/bidders";
  private static final String WATCHLIST = SALE + "/my/watchlist";
  private static final String PHOTOGRAPH = SALE + "/photographs/{sha256}";
  private static final String WEBHOOK = "/v1/webhooks/{webhook}";

  private static final Route BID = Route.of(POST, LOT + "/bids", BIDDER, LotRoutes::bid);
  static final Route CLIENT_BID =
      Route.of(POST, LOT + "/bids", CLERK, ClientBidRoutes::one).conditional();

  private static final Route PLATFORM_BID =
      Route.of(POST, LOT + "/bids", Role.PLATFORM, PlatformRoutes::bid);
  private static final Route PLATFORM_RESULTS = platformResults(ADMIN);

  /** Searched in order, so the busiest come first. */
  static final List<Route> ALL =
      List.of(
          BID,
          Route.of(GET, LOT, ANYONE, LotRoutes::state),
          Route.of(GET, LOT + "/entry", ANYONE, LotRoutes::entry),
          Route.of(PUT, LOT, ADMIN, LotRoutes::put).dated().conditional().withQuery("same_goods"),
          Route.of(DELETE, SALE, ADMIN, SaleRoutes::delete).conditional(),
          Route.of(DELETE, LOT, ADMIN, LotRoutes::delete).conditional(),
          Route.of(POST, LOT + "/renumber", ADMIN, LotRoutes::renumber).conditional(),
          Route.of(GET, SALE + "/lots", ANYONE, CatalogueRoutes::list)
              .paged("search", "closed")
              .withQuery(CatalogueRoutes.FILTERS),
          Route.of(GET, SALE + "/attributes", ANYONE, CatalogueRoutes::attributes).paged(),
          Route.of(GET, LOT + "/public-bids", ANYONE, CatalogueRoutes::publicBids),
          Route.of(POST, LOT + "/edit", ADMIN, CatalogueRoutes::edit)
              .dated()
              .conditional()
              .withQuery("same_goods"),
          Route.of(POST, SALE + "/lots", ADMIN, LotRoutes::putMany)
              .conditional()
              .withLargeBody()
              .withQuery("dry_run", "same_goods"),
          Route.of(GET, SALE + "/import", VIEWER, ImportRoutes::progress),
          Route.of(POST, SALE + "/catalogue", ADMIN, ImportRoutes::catalogue)
              .conditional()
              .withLargeBody()
              .withQuery(ImportRoutes.QUERY)
              .withQuery("same_goods"),
          Route.of(POST, SALE + "/photographs/match", ADMIN, PhotographRoutes::match)
              .withBodyOf(PhotographRoutes.MAX_BODY, Route.LIST_GROWTH),
          Route.of(GET, PHOTOGRAPH, ADMIN, PhotographRoutes.inOwnSale(PhotographRoutes::isStored)),
          Route.of(
                  POST,
                  PHOTOGRAPH + "/{size}",
                  ADMIN,
                  PhotographRoutes.inOwnSale(PhotographRoutes::keep))
              .withBodyOf(PhotographRoutes.MAX_BODY, PhotographRoutes.COPIES),
          Route.of(
                  POST,
                  LOT + "/photographs",
                  ADMIN,
                  PhotographRoutes.inOwnSale(PhotographRoutes::attach))
              .conditional()
              .withQuery("same_goods"),
          Route.of(GET, "/photographs/{photograph}/{size}", ANYONE, PhotographRoutes::serve),
          Route.of(GET, LOT + "/history", VIEWER, LotRoutes::history).paged("names"),
          Route.of(GET, LOT + "/bids", VIEWER, LotRoutes::bids).paged(),
          Route.of(POST, SALE + "/bids/import", CLERK, ClientBidRoutes::file)
              .conditional()
              .withLargeBody()
              .withQuery(ImportRoutes.QUERY),
          PLATFORM_RESULTS,
          Route.of(
              DELETE, BIDDERS + "/{bidder}/either-or/{group}", CLERK, ClientBidRoutes::endEitherOr),
          Route.of(GET, SALE + "/book", CLERK, ClientBidRoutes::book).paged("from", "lot"),
          Route.of(GET, SALE + "/running-order", ANYONE, RostrumAidRoutes::runningOrder)
              .withQuery("limit"),
          Route.of(PUT, SALE + "/running-order", CLERK, RostrumAidRoutes::putRunningOrder),
          Route.of(
                  POST, SALE + "/running-order/import", CLERK, RostrumAidRoutes::importRunningOrder)
              .conditional()
              .withLargeBody()
              .withQuery(ImportRoutes.QUERY),
          Route.of(GET, SALE + "/calls", CLERK, RostrumAidRoutes::calls).paged(),
          Route.of(POST, SALE + "/calls/import", CLERK, RostrumAidRoutes::importCalls)
              .conditional()
              .withLargeBody()
              .withQuery(ImportRoutes.QUERY),
          Route.of(POST, LOT + "/calls", CLERK, RostrumAidRoutes::bookCall),
          Route.of(POST, LOT + "/calls/cancel", CLERK, RostrumAidRoutes::cancelCall),
          Route.of(POST, SALE + "/message", CLERK, RostrumAidRoutes::announce),
          Route.of(GET, LOT + "/sealed-bids", CLERK, SealedBidRoutes::list).paged(),
          Route.of(POST, LOT + "/sealed-bids/cancel", CLERK, SealedBidRoutes::cancelForClient),
          Route.of(POST, SALE + "/my/bids/{lot}/cancel", BIDDER, SealedBidRoutes::cancelOwn),
          Route.of(POST, LOT + "/rostrum", CLERK, ClerkRoutes::rostrum),
          Route.of(POST, LOT + "/withdraw", CLERK, ClerkRoutes::withdraw).dated().conditional(),
          Route.of(POST, LOT + "/reoffer", CLERK, ClerkRoutes::reoffer).dated().conditional(),
          Route.of(POST, LOT + "/reserve", CLERK, ClerkRoutes::lowerReserve).dated().conditional(),
          Route.of(POST, LOT + "/maximum", CLERK, ClerkRoutes::lowerMaximum).dated().conditional(),
          Route.of(POST, SALE + "/pause", CLERK, ClerkRoutes::pause).dated().conditional(),
          Route.of(POST, SALE + "/resume", CLERK, ClerkRoutes::resume).conditional(),
          Route.of(POST, SALE + "/end", CLERK, ClerkRoutes::end).conditional(),
          Route.of(GET, SALE, ANYONE, SaleRoutes::get),
          Route.of(PUT, SALE, ADMIN, SaleRoutes::put).conditional().withQuery("home"),
          Route.of(GET, SALE + "/conditions", ANYONE, ConditionsRoutes::get).withQuery("version"),
          Route.of(PUT, SALE + "/conditions", ADMIN, ConditionsRoutes::put)
              .conditional()
              .withBodyOf(ConditionsRoutes.MAX_BODY, Route.SMALL_GROWTH),
          Route.of(GET, SALE + "/summary", VIEWER, SaleRoutes::summary),
          Route.of(GET, SALE + "/history", VIEWER, SaleRoutes::history).paged("names"),
          Route.of(GET, SALE + "/owner", VIEWER, SaleRoutes::owner),
          Route.of(GET, LOT + "/settlement", VIEWER, MoneyRoutes::settlement),
          Route.of(POST, LOT + "/adjustments", ADMIN, MoneyRoutes::adjust).conditional(),
          Route.of(GET, SALE + "/results", VIEWER, MoneyRoutes::results).paged("search", "closed"),
          Route.of(GET, SALE + "/results.csv", VIEWER, ResultsExport::start).withQuery("bom"),
          Route.of(GET, SALE + "/invoices", VIEWER, InvoiceRoutes::list).paged(),
          Route.of(GET, SALE + "/invoices/{bidder}", VIEWER, InvoiceRoutes::one),
          Route.of(GET, SALE + "/hold", VIEWER, HoldRoutes::get),
          Route.of(POST, SALE + "/hold/release", ADMIN, HoldRoutes::release).conditional(),
          Route.of(GET, SALE + "/my/invoice", BIDDER, InvoiceRoutes::one),
          Route.of(PUT, SALE + "/my/registration", BIDDER, BidderRoutes::register),
          Route.of(GET, SALE + "/my/registration", BIDDER, BidderRoutes::registration),
          Route.of(GET, SALE + "/my/bids", BIDDER, BidderRoutes::bids).paged(),
          Route.of(GET, WATCHLIST, BIDDER, WatchListRoutes::list).paged(),
          Route.of(PUT, WATCHLIST + "/{lot}", BIDDER, WatchListRoutes::add)
              .conditional()
              .withQuery("made_at"),
          Route.of(DELETE, WATCHLIST + "/{lot}", BIDDER, WatchListRoutes::remove)
              .conditional()
              .withQuery("made_at"),
          Route.of(GET, BIDDERS, VIEWER, BidderRoutes::list).paged("search", "status"),
          Route.of(POST, BIDDERS, CLERK, BidderRoutes::putMany)
              .conditional()
              .withLargeBody()
              .withQuery("dry_run"),
          Route.of(POST, BIDDERS + "/import", CLERK, ImportRoutes::bidders)
              .conditional()
              .withLargeBody()
              .withQuery(ImportRoutes.QUERY),
          Route.of(PUT, BIDDERS + "/{bidder}", CLERK, BidderRoutes::put).conditional(),
          Route.of(GET, BIDDERS + "/{bidder}", VIEWER, BidderRoutes::registration),
          Route.of(GET, BIDDERS + "/{bidder}/bids", VIEWER, BidderRoutes::bids).paged(),
          Route.of(GET, SALE + "/events", VIEWER, FeedRead::ofSale).paged("wait_s"),
          Route.of(GET, "/v1/events", VIEWER, FeedRead::ofHouse).paged("wait_s"),
          Route.of(POST, "/v1/events", VIEWER, FeedRead::ofHouseByBody)
              .withQuery("limit", "wait_s"),
          Route.of(GET, "/v1/webhooks", ADMIN, WebhookRoutes::list),
          Route.of(GET, WEBHOOK, ADMIN, WebhookRoutes::get),
          Route.of(PUT, WEBHOOK, ADMIN, WebhookRoutes::put).conditional(),
          Route.of(DELETE, WEBHOOK, ADMIN, WebhookRoutes::delete).conditional(),
          Route.of(PUT, "/v1/house", ADMIN, HouseRoutes::put).conditional(),
          Route.of(GET, "/v1/house", ADMIN, HouseRoutes::get),
          Route.of(GET, "/v1/house/home", VIEWER, HomeRoutes::get),
          Route.of(PUT, "/v1/house/home", ADMIN, HomeRoutes::put),
          Route.of(GET, "/v1/house/retention", VIEWER, HouseRoutes::getRetention),
          Route.of(PUT, "/v1/house/retention", ADMIN, HouseRoutes::putRetention).conditional(),
          Route.of(GET, "/v1/house/history", VIEWER, HouseRoutes::history).paged(),
          Route.of(GET, "/v1/bidders", VIEWER, HouseRoutes::listBidders).paged(),
          Route.of(GET, "/v1/bidders/{bidder}", VIEWER, HouseRoutes::getBidder),
          Route.of(PUT, "/v1/bidders/{bidder}", CLERK, HouseRoutes::putBidder).conditional(),
          Route.of(POST, "/v1/bidders/{bidder}/erase", ADMIN, HouseRoutes::eraseBidder)
              .conditional(),
          Route.of(GET, "/v1/bidders/{bidder}/profile", VIEWER, ProfileRoutes::get),
          Route.of(GET, "/v1/my/profile", BIDDER, ProfileRoutes::get),
          Route.of(PUT, "/v1/my/profile", BIDDER, ProfileRoutes::put).conditional(),
          Route.of(POST, "/v1/houses/{house}/notices", ANYONE, ProfileRoutes::chooseByLink)
              .withQuery("bidder", "code", "resume"),
          Route.of(POST, "/v1/tokens", ADMIN, TokenRoutes::issue),
          Route.of(POST, "/v1/invitations", ADMIN, TokenRoutes::invite),
          Route.of(POST, "/v1/sign-ins", ANYONE, TokenRoutes::useInvitation),
          Route.of(POST, "/v1/revocations", ADMIN, RevocationRoutes::revoke).conditional(),
          Route.of(GET, "/v1/revocations", VIEWER, RevocationRoutes::history).paged(),
          Route.of(POST, SALE + "/links", ADMIN, TokenRoutes::link),
          Route.of(POST, SALE + "/sign-ins", ANYONE, TokenRoutes::useLink),
          Route.of(POST, SALE + "/emailed-links", ANYONE, SignInRoutes::mailLink),
          Route.of(POST, "/v1/houses/{house}/sign-ins/begin", ANYONE, SignInRoutes::begin),
          Route.of(POST, "/v1/houses/{house}/sign-ins/finish", ANYONE, SignInRoutes::finish),
          Route.of(POST, "/v1/sessions", ANYONE, TokenRoutes::session),
          Route.of(POST, "/v1/demo/tokens", ANYONE, TokenRoutes::demo),
          Route.of(GET, "/v1/me", ANYONE, TokenRoutes::me),
          Route.of(GET, "/v1/sales", VIEWER, SaleList::ofStaff).paged("finished", "order"),
          Route.of(GET, "/v1/houses/{house}/sales", ANYONE, SaleList::ofPublic).paged("finished"),
          Route.of(GET, "/v1/cluster", VIEWER, ClusterRoutes::status),
          Route.of(GET, "/v1/gateways", ANYONE, ClusterRoutes::gateways).withQuery("sale"),
          Route.of(GET, "/healthz", ANYONE, ClusterRoutes::health),
          Route.of(GET, "/readyz", ANYONE, ClusterRoutes::readiness),
          Route.of(GET, "/v1/openapi.json", ANYONE, Pages::openApi),
          Route.of(GET, "/", ANYONE, Pages::home),
          Route.of(GET, "/sales/{sale}", ANYONE, Pages.page("bidder")),
          Route.of(GET, "/sales/{sale}/clerk", ANYONE, Pages.page("clerk")),
          Route.of(GET, "/sales/{sale}/auctioneer", ANYONE, Pages.page("auctioneer")),
          Route.of(GET, "/sales/{sale}/room", ANYONE, Pages.page("room")),
          Route.of(GET, "/houses/{house}", ANYONE, Pages.page("front")),
          Route.of(GET, "/houses/{house}/signed-in", ANYONE, Pages.page("signin")),
          Route.of(GET, "/houses/{house}/notices", ANYONE, Pages.page("notices")),
          Route.of(POST, "/houses/{house}/notices", ANYONE, ProfileRoutes::chooseByLink),
          Route.of(GET, "/staff", ANYONE, Pages.page("staff")),
          Route.of(GET, "/web/{folder}/{file}", ANYONE, Pages::asset));

  private static final List<String> PAGES = List.of("sales", "houses", "staff");

  private Routes() {}

  static Route find(HttpMethod method, Target target) {
    HttpMethod wanted = method.equals(HttpMethod.HEAD) ? GET : method;
    for (Route route : ALL) {
      if (route.method().equals(wanted) && route.matches(target.segments())) {
        return route;
      }
    }
    List<String> path = target.segments();
    // People type a page's address, often with a last slash.
    if (path.size() > 1 && path.getLast().isEmpty() && PAGES.contains(path.getFirst())) {
      return find(method, new Target(path.subList(0, path.size() - 1), target.query()));
    }
    String methods = methods(target);
    throw methods.isEmpty()
        ? Problem.notFound("there is no such path; /v1/openapi.json lists them")
        : new Problem(405, "method_not_allowed", "this path takes " + methods);
  }

  private static Route platformResults(Role role) {
    return Route.of(POST, SALE + "/platforms/{platform}/results", role, PlatformRoutes::results)
        .conditional()
        .withLargeBody()
        .withQuery(ImportRoutes.QUERY);
  }

  /** What a route's path means when one with this role sends it. */
  static Route forRole(Route route, Role role) {
    if (role != BIDDER && route.equals(BID)) {
      return role == Role.PLATFORM ? PLATFORM_BID : CLIENT_BID;
    }
    return role == Role.PLATFORM && route.equals(PLATFORM_RESULTS) ? platformResults(role) : route;
  }

  /** The methods that a path takes, as in an Allow header. */
  static String methods(Target target) {
    return String.join(
        ", ",
        ALL.stream()
            .filter(route -> route.matches(target.segments()))
            .map(route -> route.method().name())
            .toList());
  }
}
