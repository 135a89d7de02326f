package gavel.gateway.api;

import gavel.directory.RevocationRecords;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.protocol.PlatformIds;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.ListRevocations;
import gavel.protocol.directory.Revocation;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** Revoking a person's or a house's tokens, and the history of who did. */
final class RevocationRoutes {
  private RevocationRoutes() {}

  static void revoke(ApiCall call) {
    Request request = call.request();
    Fields fields =
        request
            .fields()
            .only("bidder", "staff", "platform", "everyone", "forget_bidders", "exact_id");
    // A platform's key is named among staff's.
    boolean staff = fields.has("staff") || fields.has("platform");
    boolean everyone = fields.flag("everyone");
    if (Stream.of(fields.has("bidder"), fields.has("staff"), fields.has("platform"), everyone)
            .filter(given -> given)
            .count()
        != 1) {
      throw Problem.invalid("give one of bidder, staff and platform, or \"everyone\": true");
    }
    if (fields.flag("forget_bidders") && !everyone) {
      throw Problem.invalid("forget_bidders goes only with \"everyone\": true");
    }
    String name = everyone ? "" : TokenRoutes.holder(fields);
    Ask.Builder ask = HouseChanges.about(name, request, fields);
    if (call.lane().tokens().revocations().isStale()) {
      // The question would wait for a link, and its author may have been revoked meanwhile.
      throw Problem.of(Failure.NO_QUORUM);
    }
    Revocation asked =
        Revocation.newBuilder()
            .setHouse(request.caller().house())
            .setName(name)
            .setEveryone(everyone)
            .setStaff(staff)
            .setBy(request.caller().name())
            .setKey(Objects.requireNonNullElse(request.key(), UUID.randomUUID().toString()))
            .build();
    ask(call, ask.setRevoke(asked).setForgetBidders(fields.flag("forget_bidders")).build());
  }

  private static void ask(ApiCall call, Ask ask) {
    call.route(router -> router.ask(ask, outcome -> call.step(() -> revoked(call, ask, outcome))));
  }

  private static void revoked(ApiCall call, Ask ask, Outcome<Answer> outcome) {
    Answer answer = HouseChanges.answered(outcome);
    if (!answer.hasRevocation()) {
      throw switch (answer.getDetail()) {
        case "new_key" -> HouseChanges.spacedId();
        case "too_large" ->
            new Problem(
                409,
                "too_many_revocations",
                "a house may have %d revocations of bidders, and as many of staff; {\"everyone\": true} ends all its tokens and clears staff's, and with \"forget_bidders\": true bidders' too"
                    .formatted(RevocationRecords.MOST));
        default -> new Problem(503, "upgrading", "this can be done once the upgrade is complete");
      };
    }
    Revocation first = answer.getRevocation();
    if (!first.toBuilder().clearAt().clearKeepsBiddersAfter().build().equals(ask.getRevoke())) {
      throw new Problem(422, "key_reused", "this key was used to revoke another person's tokens");
    }
    if (first.hasKeepsBiddersAfter() && ask.getForgetBidders()) {
      throw new Problem(422, "key_reused", "this key was used without forget_bidders");
    }
    call.lane().tokens().revocations().add(first);
    if (!answer.getSpreading()) {
      call.reply(Responses.ok(out -> revocation(out, first)));
    } else if (call.isOverdue()) {
      throw answer.getSpreadingToCount() == 0 ? HouseShards.notEverywhereYet() : awaiting(answer);
    } else {
      ask(call, ask);
    }
  }

  static void history(ApiCall call) {
    String after = call.request().parameter("after");
    collect(
        call, after.isEmpty() ? 0 : DirectoryCursor.open(after, secrets(call)), new ArrayList<>());
  }

  /** The directory lists all houses' revocations together, so a page may take several of its. */
  private static void collect(ApiCall call, long since, List<Fact> found) {
    int limit = call.request().limit();
    String house = call.request().caller().house();
    var news = ListRevocations.newBuilder().setSince(since).setConfirmed(true).setForHouse(house);
    call.ask(
        Ask.newBuilder().setListRevocations(news).build(),
        answer -> {
          Facts facts = answer.getFacts();
          facts.getFactsList().stream()
              .filter(fact -> fact.getRevocation().getHouse().equals(house))
              .forEach(found::add);
          if (found.size() > limit) {
            List<Fact> page = found.subList(0, limit);
            reply(call, page, DirectoryCursor.seal(page.getLast().getRevision(), secrets(call)));
          } else if (facts.getMore()) {
            collect(call, facts.getThrough(), found);
          } else {
            reply(call, found, "");
          }
        });
  }

  private static void reply(ApiCall call, List<Fact> page, String next) {
    call.reply(
        Responses.page(
            "revocations", page, (out, fact) -> revocation(out, fact.getRevocation()), next));
  }

  private static void revocation(JsonWriter out, Revocation revocation) {
    if (revocation.getEveryone()) {
      out.flag("everyone", true);
    } else if (revocation.getStaff()
        && !PlatformIds.platformOfKey(revocation.getName()).isEmpty()) {
      out.text("platform", PlatformIds.platformOfKey(revocation.getName()));
    } else {
      out.text(revocation.getStaff() ? "staff" : "bidder", revocation.getName());
    }
    out.textIfAny("by", revocation.getBy()).time("at", revocation.getAt());
  }

  private static List<String> secrets(ApiCall call) {
    return call.lane().config().tokenSecrets();
  }

  private static Problem awaiting(Answer answer) {
    String detail =
        "it is recorded and in force, except at any gateway that is cut off together with the"
            + " silent ledgers "
            + String.join(", ", answer.getSpreadingToList())
            + "; retry with the same key to confirm it";
    return new Problem(503, "outcome_unknown", detail);
  }
}
