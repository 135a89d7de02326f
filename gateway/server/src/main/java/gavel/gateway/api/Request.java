package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import gavel.catalogue.Hints;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.ports.StateMachine;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleView;
import gavel.routing.Failure;
import gavel.routing.Router;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a client asked, once its route is known and its right to that route is checked. */
final class Request {
  private static final byte[] EMPTY_OBJECT = {'{', '}'};

  private final Route route;
  private final Target target;
  private final HttpHeaders headers;
  private final Tokens tokens;
  private final @Nullable Caller caller;
  private final byte[] body;

  /** The caller, if their token has been relied on, as it may be on a route that needs none. */
  private @Nullable Caller verified;

  Request(HttpRequest request, byte[] body, Tokens tokens) {
    this.body = body;
    this.tokens = tokens;
    target = Target.parse(request.uri());
    Route found = Routes.find(request.method(), target);
    headers = request.headers();
    caller = found.role() == null ? null : bearer();
    route = caller == null ? found : Routes.forRole(found, caller.role());
    Role role = route.role();
    if (caller != null && role != null) {
      caller.require(role, route.segments().contains("{sale}") ? sale() : null);
    }
    // Links to pages pick up tracking parameters, which are no mistake of the visitor's.
    if (target.segments().getFirst().equals("v1")) {
      target.query().forEach(this::checkParameter);
    }
  }

  private void checkParameter(String name, List<String> values) {
    if (!route.query().contains(name)) {
      throw Problem.invalid("unknown parameter " + name + "; the parameters are " + route.query());
    }
    if (values.size() > 1
        && !Hints.REPEATABLE.contains(name)
        && !name.equals("attribute")
        && !name.equals("lot")) {
      throw Problem.invalid("the parameter " + name + " is given twice");
    }
  }

  Route route() {
    return route;
  }

  /** The caller of a route that needs a role. */
  Caller caller() {
    return caller != null ? caller : bearer();
  }

  /** Whether it is about a sale, and is from one of its bidders or is a clerk's bid for one. */
  boolean isFromBidderInSale() {
    return isInSaleFrom(role -> !role.isStaff() || route.equals(Routes.CLIENT_BID));
  }

  /** Whether it is about a sale, and is from staff whose next command may race an end. */
  boolean isFromClerkInSale() {
    return isInSaleFrom(role -> role.includes(Role.CLERK));
  }

  boolean isInSale() {
    return route.segments().contains("{sale}");
  }

  private boolean isInSaleFrom(Predicate<Role> sender) {
    try {
      return isInSale()
          && headers.contains(HttpHeaderNames.AUTHORIZATION)
          && sender.test(caller().role())
          && caller().covers(sale());
    } catch (Problem _) {
      return false;
    }
  }

  /** Whether it is from staff, and costs its lane or the ledgers as much as many bids. */
  boolean isLongSave() {
    return body.length >= StateMachine.BULK_COMMAND_BYTES
        && caller != null
        && caller.role() != Role.BIDDER;
  }

  /** Whether its answer may show terms or lots, on which a bid may then be made. */
  boolean showsSale() {
    return route.path().startsWith("/v1/sales/{sale}") && !route.path().endsWith("/{lot}/bids");
  }

  /** Throws if the token is no longer good. */
  void verifyAgain() {
    var _ = bearer();
  }

  /** Makes calls on behalf of the caller, if the route needs one. */
  void onItsBehalf(Router router, Runnable calls) {
    tokens.revocations().onBehalfOf(caller, router, calls);
  }

  /** Why the answer to a read must not be sent after all, if so. */
  @Nullable Failure whyWithhold(Router router) {
    return verified == null || !route.method().equals(HttpMethod.GET)
        ? null
        : tokens.revocations().whyWithhold(verified, router);
  }

  CallMemory.Account account() {
    return caller == null
        ? new CallMemory.Account("", true)
        : new CallMemory.Account(caller.house(), caller.role() == Role.BIDDER);
  }

  /** Empty on a route that needs no token. */
  String callerName() {
    return caller == null ? "" : caller.name();
  }

  /** As it was sent. */
  String token() {
    String token = Tokens.bearer(headers.get(HttpHeaderNames.AUTHORIZATION));
    if (token == null) {
      throw Problem.unauthorized("send a token as Authorization: Bearer TOKEN");
    }
    return token;
  }

  private Caller bearer() {
    String token = token();
    if (tokens.revocations().isInDoubt()) {
      throw KeyWait.problem("the list of revoked tokens is being read again");
    }
    verified = tokens.verify(token);
    return verified;
  }

  String sale() {
    return id("sale");
  }

  String lot() {
    return id("lot");
  }

  /** The id that stands in the path where the route has {@code {name}}. */
  String id(String name) {
    return Fields.checkId(name, target.segment(route.segments().indexOf("{" + name + "}")));
  }

  @Nullable String header(CharSequence name) {
    return headers.get(name);
  }

  /** A query parameter, or the empty text. */
  String parameter(String name) {
    List<String> values = target.query().get(name);
    return values == null ? "" : values.getFirst();
  }

  /** Every value of a query parameter. */
  List<String> parameters(String name) {
    return target.query().getOrDefault(name, List.of());
  }

  boolean flag(String name) {
    String value = target.query().containsKey(name) ? parameter(name) : "false";
    if (!value.equals("true") && !value.equals("false")) {
      throw Problem.invalid(name + " must be true or false");
    }
    return value.equals("true");
  }

  /** The page size asked for. */
  int limit() {
    String limit = parameter("limit");
    if (!limit.isEmpty() && !limit.matches("[1-9][0-9]{0,2}|1000")) {
      throw Problem.invalid("limit must be from 1 to 1000");
    }
    return limit.isEmpty() ? 100 : Integer.parseInt(limit);
  }

  byte[] body() {
    return body;
  }

  /** The body's fields. No body counts as an empty object. */
  Fields fields() {
    return Fields.parse(body.length == 0 ? EMPTY_OBJECT : body);
  }

  /**
   * Refuses a malformed body, for a call that reads its {@link #fields} after a wait. They can be
   * fifty times the body's size, which no reservation allows for.
   */
  void requireObject() {
    var _ = fields();
  }

  /** The Idempotency-Key, without the quotes that RFC 9651 allows around it. */
  @Nullable String key() {
    List<String> values = headers.getAll("idempotency-key");
    if (values.isEmpty()) {
      return null;
    }
    if (values.size() > 1) {
      throw Problem.invalid("Idempotency-Key is given twice");
    }
    String key = asUtf8(values.getFirst());
    if (Bids.isQuoted(key)) {
      key = key.substring(1, key.length() - 1).replaceAll("\\\\([\"\\\\])", "$1");
    }
    return Fields.checkText("Idempotency-Key", key, Bids.MAX_KEY_CHARS);
  }

  /** Netty reads headers as Latin-1, but a key must be the same key here as on the stream. */
  private static String asUtf8(String header) {
    try {
      return Target.isAscii(header)
          ? header
          : UTF_8.newDecoder().decode(ByteBuffer.wrap(header.getBytes(ISO_8859_1))).toString();
    } catch (CharacterCodingException e) {
      throw Problem.invalid("Idempotency-Key must be UTF-8");
    }
  }

  /**
   * The start of a command from this caller. Without the client's key it gets one of its own, so
   * that re-sending it across a failover cannot apply it twice.
   */
  Command.Builder command() {
    return commandAt(sale());
  }

  /** The same, for whatever the directory has placed under this id. */
  Command.Builder commandAt(String place) {
    String key = key();
    var command =
        Command.newBuilder()
            .setActor(caller().actor())
            .setSale(place)
            .setKey(key != null ? key : UUID.randomUUID().toString())
            .setSameGoods(flag("same_goods"));
    return target.query().containsKey("based_on") ? command.setBasedOn(basedOn()) : command;
  }

  long basedOn() {
    String revision = parameter("based_on");
    if (!revision.matches("[0-9]{1,16}")) {
      throw Problem.invalid("based_on must be the revision in the sale's summary, or 0 for none");
    }
    return Long.parseLong(revision);
  }

  /** The start of a command whose body may give a {@code reason} for the history. */
  Command.Builder command(Fields fields) {
    Command.Builder command = command();
    command.getActorBuilder().setReason(fields.optionalText("reason", Fields.MAX_LINE_CHARS));
    return command;
  }

  /** Finishes a command whose amounts or times were read by these terms. It hashes the body. */
  Command readBy(SaleView sale, Command.Builder command) {
    return sale.getRevision() == 0
        ? command.build()
        : command.setReadAt(sale.getRevision()).setAsSent(digest()).build();
  }

  ByteString digest() {
    var query = new TreeMap<>(target.query());
    query.remove("based_on");
    try {
      var sha = MessageDigest.getInstance("SHA-256");
      sha.update((String.join("\0", target.segments()) + "\0" + query + "\0").getBytes(UTF_8));
      return ByteString.copyFrom(sha.digest(body));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The start of a query. On a route open to anyone, a token shows staff more. */
  Query.Builder query(Query.Kind kind) {
    var query =
        Query.newBuilder()
            .setSale(sale())
            .setKind(kind)
            .setAfter(parameter("after"))
            .setNames(flag("names"))
            .setLimit(limit());
    if (!parameter("search").isEmpty()) {
      query.setSearch(Fields.checkText("search", parameter("search"), Fields.MAX_LINE_CHARS));
    }
    if (target.query().containsKey("closed")) {
      query.setClosed(flag("closed"));
    }
    if (target.query().containsKey("status")) {
      query.setStatus(BidderJson.status(parameter("status")));
    }
    if (headers.contains(HttpHeaderNames.AUTHORIZATION) && caller().covers(sale())) {
      query.setActor(caller().actor());
    }
    return query;
  }
}
