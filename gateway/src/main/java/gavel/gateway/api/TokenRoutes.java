package gavel.gateway.api;

import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Issuing tokens. */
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
    Duration life =
        Duration.ofSeconds(
            fields.optionalNumber(
                "expires_in_s", 1, LONGEST_LIFE.toSeconds(), DEFAULT_LIFE.toSeconds()));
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
