package gavel.gateway.api;

import gavel.auction.state.Editions;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Invitation;
import gavel.gateway.auth.Lineage;
import gavel.gateway.auth.ProviderSessions;
import gavel.gateway.auth.Revocations;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.SignInLink;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleView;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Issuing tokens and sign-in links. */
final class TokenRoutes {
  private static final String DEMO_HOUSE = "demo";
  private static final List<String> DEMO_SALES = List.of("demo", "demo-live");
  private static final List<Role> STAFF_ROLES = List.of(Role.VIEWER, Role.CLERK, Role.ADMIN);
  private static final Duration DEFAULT_LIFE = Duration.ofDays(1);
  private static final Duration LONGEST_LIFE = Duration.ofDays(366);

  private TokenRoutes() {}

  static void issue(ApiCall call) {
    Fields fields =
        call.request().fields().only("bidder", "staff", "role", "platform", "sale", "expires_in_s");
    withHolder(call, fields, holder -> reply(call, holder));
  }

  static void invite(ApiCall call) {
    withHolder(
        call,
        call.request().fields().only("staff", "role"),
        holder -> {
          var invitation = new Invitation(UUID.randomUUID().toString(), now(call), holder);
          String signed = invitation.sign(call.lane().config().tokenSecrets());
          call.reply(Responses.ok(out -> out.text("invitation", signed)));
        });
  }

  static void useInvitation(ApiCall call) {
    Fields fields = call.request().fields().only("invitation", "device");
    Invitation invitation =
        Invitation.verify(
            fields.text("invitation", Fields.MAX_PROSE_CHARS),
            call.lane().config().tokenSecrets(),
            now(call));
    call.lane().tokens().revocations().check(invitation.holder());
    ProfileRoutes.spend(
        call, invitation, fields.id("device"), () -> reply(call, invitation.holder()));
  }

  private static void withHolder(ApiCall call, Fields fields, Consumer<Caller> next) {
    Caller issuer = call.request().caller();
    if (Stream.of("bidder", "staff", "platform").filter(fields::has).count() != 1
        || fields.has("role") != fields.has("staff")) {
      throw Problem.invalid("give either bidder, or staff and role, or platform");
    }
    String sale = fields.has("sale") ? fields.id("sale") : null;
    boolean staff = fields.has("staff");
    String name = holder(fields);
    Role outsider = fields.has("platform") ? Role.PLATFORM : Role.BIDDER;
    Role role = staff ? fields.choice("role", STAFF_ROLES) : outsider;
    // Otherwise a staff token could renew itself for ever.
    long expiresAt = Math.min(expiry(call, fields), staff ? issuer.expiresAt() : Long.MAX_VALUE);
    withLineage(
        call,
        name,
        role,
        lineage -> next.accept(new Caller(issuer.house(), name, role, sale, expiresAt, lineage)));
  }

  /** The name of the bidder, member of staff or platform that the fields give. */
  static String holder(Fields fields) {
    if (!fields.has("platform")) {
      return fields.id(fields.has("staff") ? "staff" : "bidder");
    }
    if (!PlatformIds.isCode(fields.id("platform"))) {
      throw Problem.invalid("platform must be its code in the sale's terms, in small letters");
    }
    return PlatformIds.ofKey(fields.id("platform"));
  }

  /** Catches up first, or a revocation just made elsewhere would end the new token too. */
  private static void withLineage(ApiCall call, String name, Role role, Consumer<Lineage> next) {
    Revocations revocations = call.lane().tokens().revocations();
    Caller issuer = call.request().caller();
    Runnable issue =
        () -> {
          revocations.check(issuer);
          next.accept(revocations.lineageFor(issuer, name, role));
        };
    revocations.catchUp(call.lane().loop(), () -> call.step(issue));
  }

  private static long expiry(ApiCall call, Fields fields) {
    long seconds =
        fields.optionalNumber(
            "expires_in_s", 1, LONGEST_LIFE.toSeconds(), DEFAULT_LIFE.toSeconds());
    return now(call) + seconds * 1000;
  }

  static void link(ApiCall call) {
    call.withSale(sale -> link(call, sale));
  }

  private static void link(ApiCall call, SaleView sale) {
    Fields fields = call.request().fields().only("bidder", "expires_in_s");
    String id = UUID.randomUUID().toString();
    String bidder = fields.id("bidder");
    long expiresAt = expiry(call, fields);
    long epoch = Editions.epoch(sale);
    withLineage(
        call,
        bidder,
        Role.BIDDER,
        lineage -> {
          var link =
              new SignInLink(
                  id, sale.getHouse(), sale.getSale(), bidder, expiresAt, epoch, lineage, null);
          keep(call, sale, link);
        });
  }

  private static void keep(ApiCall call, SaleView sale, SignInLink link) {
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

  private static FullHttpResponse signed(ApiCall call, String unsigned) {
    String link = SignInLink.sign(unsigned, call.lane().config().tokenSecrets());
    return Responses.ok(out -> out.text("link", link));
  }

  /** The sale's log gives a link to the first device that asks, which may then ask again. */
  static void useLink(ApiCall call) {
    Fields fields = call.request().fields().only("link", "device");
    long now = now(call);
    SignInLink link =
        SignInLink.verify(
            fields.text("link", Fields.MAX_PROSE_CHARS),
            call.request().sale(),
            call.lane().config().tokenSecrets(),
            now);
    if (link.email() != null && !mailsLinks(call, link.house())) {
      throw Problem.unauthorized("this house no longer signs people in by email");
    }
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
    Caller bidder = link.holder(now);
    call.lane().tokens().revocations().check(bidder);
    call.lane().bidRates().admit(bidder);
    call.send(
        command.build().toByteString(),
        call.then(
            answer -> {
              Result result = Bids.result(answer);
              if (result.getRefusal().getCode().equals("key_reused")) {
                throw new Problem(409, "link_used", "this sign-in link has already been used");
              }
              ApiCall.unrefused(result);
              String token = call.lane().tokens().issue(bidder);
              String email = Objects.requireNonNullElse(link.email(), "");
              call.reply(Responses.ok(out -> out.text("token", token).textIfAny("email", email)));
            }));
  }

  private static boolean mailsLinks(ApiCall call, String house) {
    return call.lane().config().signIns().stream()
        .anyMatch(it -> it.house().equals(house) && it.method() instanceof HouseSignIn.ByEmail);
  }

  static void session(ApiCall call) {
    Request request = call.request();
    Caller caller = request.caller();
    Fields fields = request.fields().only("sale");
    String sale = fields.has("sale") ? fields.id("sale") : null;
    long now = now(call);
    reply(call, ProviderSessions.begin(request.token(), caller, sale, now));
  }

  /** Signs anyone in to a demo sale, as a new guest whose name they cannot choose. */
  static void demo(ApiCall call) {
    if (!call.lane().config().demo()) {
      throw Problem.notFound("this gateway runs no demo");
    }
    String sale = call.request().fields().only("sale").id("sale");
    if (!DEMO_SALES.contains(sale)) {
      throw Problem.forbidden("guests may sign in only to " + DEMO_SALES);
    }
    String guest = "guest-" + UUID.randomUUID().toString().substring(24);
    long expiresAt = now(call) + DEFAULT_LIFE.toMillis();
    Lineage lineage = call.lane().tokens().revocations().lineageIn(DEMO_HOUSE);
    reply(call, new Caller(DEMO_HOUSE, guest, Role.BIDDER, sale, expiresAt, lineage));
  }

  private static void reply(ApiCall call, Caller holder) {
    String token = call.lane().tokens().issue(holder);
    call.reply(Responses.ok(out -> out.text("token", token)));
  }

  static void me(ApiCall call) {
    Caller caller = call.request().caller();
    call.reply(
        Responses.ok(
            out -> {
              out.text("house", caller.house())
                  .text("name", caller.name())
                  .word("role", caller.role())
                  .text("sale", caller.sale())
                  .time("expires_at", caller.expiresAt());
              if (ProviderSessions.isProviders(call.request().token())) {
                out.flag("from_provider", true);
              }
            }));
  }

  static long now(ApiCall call) {
    call.lane().tokens().requireClock();
    return call.lane().loop().wallMillis() + call.lane().tokens().clockCorrection();
  }
}
