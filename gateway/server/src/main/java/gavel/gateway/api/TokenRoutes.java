package gavel.gateway.api;

import gavel.auction.Editions;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.SignInLink;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Issuing tokens and sign-in links. */
final class TokenRoutes {
  private static final String DEMO_HOUSE = "demo";
  private static final List<String> DEMO_SALES = List.of("demo", "demo-live");
  private static final Duration DEFAULT_LIFE = Duration.ofDays(1);
  private static final Duration LONGEST_LIFE = Duration.ofDays(366);

  private TokenRoutes() {}

  static void issue(Call call) {
    Caller issuer = call.request().caller();
    Fields fields = call.request().fields().only("bidder", "staff", "role", "sale", "expires_in_s");
    if (fields.has("bidder") == fields.has("staff") || fields.has("role") != fields.has("staff")) {
      throw Problem.invalid("give either bidder, or staff and role");
    }
    String sale = fields.has("sale") ? fields.id("sale") : null;
    Duration life = life(fields);
    if (fields.has("bidder")) {
      reply(call, issuer.house(), fields.id("bidder"), Role.BIDDER, sale, life);
      return;
    }
    // Otherwise a staff token could renew itself for ever.
    Duration left = Duration.ofMillis(issuer.expiresAt() - call.lane().loop().wallMillis());
    Role role = fields.choice("role", List.of(Role.VIEWER, Role.CLERK, Role.ADMIN));
    reply(
        call,
        issuer.house(),
        fields.id("staff"),
        role,
        sale,
        life.compareTo(left) < 0 ? life : left);
  }

  private static Duration life(Fields fields) {
    return Duration.ofSeconds(
        fields.optionalNumber(
            "expires_in_s", 1, LONGEST_LIFE.toSeconds(), DEFAULT_LIFE.toSeconds()));
  }

  static void link(Call call) {
    call.withSale(sale -> link(call, sale));
  }

  private static void link(Call call, SaleView sale) {
    Fields fields = call.request().fields().only("bidder", "expires_in_s");
    var link =
        new SignInLink(
            UUID.randomUUID().toString(),
            sale.getHouse(),
            sale.getSale(),
            fields.id("bidder"),
            call.lane().loop().wallMillis() + life(fields).toMillis(),
            Editions.epoch(sale));
    Request request = call.request();
    // A sale has no revision until its shard can keep a link.
    if (request.key() == null || sale.getRevision() == 0) {
      call.reply(signed(call, link.unsigned()));
    } else {
      call.command(
          request.readBy(sale, request.command().setMakeLink(link.unsigned())),
          first -> signed(call, first.getLink()));
    }
  }

  private static FullHttpResponse signed(Call call, String unsigned) {
    String link = SignInLink.sign(unsigned, call.lane().config().tokenSecrets());
    return Responses.ok(out -> out.text("link", link));
  }

  /** The sale's log gives a link to the first device that asks, which may then ask again. */
  static void useLink(Call call) {
    Fields fields = call.request().fields().only("link", "device");
    long now = call.lane().loop().wallMillis();
    SignInLink link =
        SignInLink.verify(
            fields.text("link", Fields.MAX_PROSE_CHARS),
            call.request().sale(),
            call.lane().config().tokenSecrets(),
            now);
    var command =
        Command.newBuilder()
            .setActor(
                Actor.newBuilder()
                    .setHouse(link.house())
                    .setSubject(link.bidder())
                    .setRole(Actor.Role.BIDDER))
            .setSale(link.sale())
            .setKey("link " + link.id())
            .setLinkEpoch(Objects.requireNonNullElse(link.epoch(), 0L))
            .setUseLink(fields.id("device"));
    var bidder =
        new Caller(link.house(), link.bidder(), Role.BIDDER, link.sale(), link.expiresAt());
    call.lane().bidRates().admit(bidder);
    call.send(
        command.build().toByteString(),
        call.then(
            answer -> {
              Result result = Bids.result(answer);
              if (result.getRefusal().getCode().equals("key_reused")) {
                throw new Problem(409, "link_used", "this sign-in link has already been used");
              }
              Call.unrefused(result);
              Duration left = Duration.ofMillis(link.expiresAt() - now);
              reply(call, link.house(), link.bidder(), Role.BIDDER, link.sale(), left);
            }));
  }

  /** Signs anyone in to a demo sale, as a new guest whose name they cannot choose. */
  static void demo(Call call) {
    if (!call.lane().config().demo()) {
      throw Problem.notFound("this gateway runs no demo");
    }
    String sale = call.request().fields().only("sale").id("sale");
    if (!DEMO_SALES.contains(sale)) {
      throw Problem.forbidden("guests may sign in only to " + DEMO_SALES);
    }
    String guest = "guest-" + UUID.randomUUID().toString().substring(24);
    reply(call, DEMO_HOUSE, guest, Role.BIDDER, sale, DEFAULT_LIFE);
  }

  private static void reply(
      Call call, String house, String name, Role role, @Nullable String sale, Duration life) {
    String token = call.lane().tokens().issue(house, name, role, sale, life);
    call.reply(Responses.ok(out -> out.text("token", token)));
  }

  static void me(Call call) {
    Caller caller = call.request().caller();
    call.reply(
        Responses.ok(
            out ->
                out.text("house", caller.house())
                    .text("name", caller.name())
                    .word("role", caller.role())
                    .text("sale", caller.sale())
                    .time("expires_at", caller.expiresAt())));
  }
}
