package gavel.gateway.api;

import com.google.protobuf.ByteString;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Invitation;
import gavel.gateway.auth.Lineage;
import gavel.gateway.auth.NoticeCodes;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.ProfilePlaces;
import gavel.protocol.auction.Actor;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.Result;
import gavel.protocol.house.Profile;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A bidder's profile in a house. The directory places a house's profiles as it would a sale, so
 * their shard also takes the house's erasures. See journal/profiles.md.
 */
final class ProfileRoutes {
  private ProfileRoutes() {}

  static void get(ApiCall call) {
    Caller caller = call.request().caller();
    Query.Builder query =
        HouseShards.query(call, ProfilePlaces.of(caller.house()), Query.Kind.PROFILE);
    if (caller.role() != Role.BIDDER) {
      query.setBidder(call.request().id("bidder"));
    }
    call.fetch(query.build(), outcome -> call.step(() -> call.reply(read(outcome))));
  }

  /** Whether a bidder has ever saved one, for the gateway's own use. */
  static void exists(ApiCall call, String house, String bidder, Consumer<Boolean> next) {
    Query query =
        Query.newBuilder()
            .setActor(new Caller(house, bidder, Role.BIDDER, null, 0, Lineage.UNDATED).actor())
            .setSale(ProfilePlaces.of(house))
            .setKind(Query.Kind.PROFILE)
            .build();
    call.fetch(
        query,
        outcome -> call.step(() -> next.accept(found(outcome).getProfile().getRevision() > 0)));
  }

  /** Until the first is saved they have no place, and then the result is empty. */
  private static Result found(Outcome<ByteString> outcome) {
    if (outcome instanceof Outcome.Failed<ByteString>(Failure why) && why != Failure.NO_SUCH_SALE) {
      throw Problem.of(why);
    }
    return HouseShards.resultOf(outcome);
  }

  /** A ledger of 0.6.0 knows of no profiles. */
  private static FullHttpResponse read(Outcome<ByteString> outcome) {
    Result result = found(outcome);
    return result.getRefusal().getCode().equals("no_such_sale")
        ? render(result)
        : ApiCall.respond(result, ProfileRoutes::render);
  }

  static void put(ApiCall call) {
    Request request = call.request();
    Caller caller = request.caller();
    Fields fields =
        request
            .fields()
            .only("name", "email", "telephone", "address", "email_notices", "text_notices");
    var profile =
        Profile.newBuilder()
            .setName(fields.optionalText("name", Fields.MAX_LINE_CHARS))
            .setEmail(fields.optionalText("email", Fields.MAX_LINE_CHARS))
            .setTelephone(fields.optionalText("telephone", Fields.MAX_LINE_CHARS))
            .setAddress(fields.optionalText("address", Fields.MAX_LINE_CHARS));
    if (fields.has("email_notices")) {
      profile.setEmailNotices(fields.flag("email_notices"));
    }
    if (fields.has("text_notices")) {
      profile.setTextNotices(fields.flag("text_notices"));
    }
    Command command =
        request.commandAt(ProfilePlaces.of(caller.house())).setSaveProfile(profile).build();
    save(call, caller, command, ProfileRoutes::render);
  }

  /** For the link in a notice. A mail program posts a form to it (RFC 8058), which is not read. */
  static void chooseByLink(ApiCall call) {
    Request request = call.request();
    String house = request.id("house");
    String bidder = Fields.checkId("bidder", request.parameter("bidder"));
    List<String> secrets = call.lane().config().tokenSecrets();
    if (!NoticeCodes.isGood(request.parameter("code"), secrets, house, bidder)) {
      throw Problem.forbidden(
          "this link is incomplete or out of date; use the one in a newer notice");
    }
    boolean resume = request.flag("resume");
    var choice = Profile.newBuilder().setOnlyNotices(true).setEmailNotices(resume);
    if (!resume) {
      choice.setTextNotices(false);
    }
    Command command =
        Command.newBuilder()
            .setActor(
                Actor.newBuilder().setHouse(house).setSubject(bidder).setRole(Actor.Role.BIDDER))
            .setSale(ProfilePlaces.of(house))
            .setKey(UUID.randomUUID().toString())
            .setSaveProfile(choice)
            .build();
    // It has an allowance of its own, so whoever is passed a notice cannot use up the bidder's.
    var reader = new Caller(house, "\t" + bidder, Role.BIDDER, null, 0, Lineage.UNDATED);
    save(call, reader, command, _ -> Responses.ok(out -> out.flag("email_notices", resume)));
  }

  /**
   * Gives an invitation to the first device that asks, which may then ask again. Staff have no
   * sale's log, so its use is kept as an empty profile, under its random id.
   */
  static void spend(ApiCall call, Invitation invitation, String device, Runnable next) {
    String house = invitation.holder().house();
    var spender =
        new Caller(house, "invitation " + invitation.id(), Role.BIDDER, null, 0, Lineage.UNDATED);
    Command command =
        Command.newBuilder()
            .setActor(spender.actor())
            .setSale(ProfilePlaces.of(house))
            .setKey(device)
            .setBasedOn(0)
            .setSaveProfile(Profile.getDefaultInstance())
            .build();
    commit(
        call,
        spender,
        command,
        result -> {
          if (result.getRefusal().getCode().equals("edited_meanwhile")) {
            throw new Problem(409, "link_used", "this invitation has already been used");
          }
          ApiCall.unrefused(result);
          requireNoRecoverySince(call, invitation, next);
        });
  }

  /** A recovery may have lost its use. This is asked last, so that none can come in between. */
  private static void requireNoRecoverySince(ApiCall call, Invitation invitation, Runnable next) {
    String house = invitation.holder().house();
    call.read(
        HouseShards.progressOf(house, ProfilePlaces.of(house)),
        result -> ApiCall.unrefused(result).getHouse().getRecoveredAt(),
        recoveredAt -> {
          if (recoveredAt > invitation.madeAt()) {
            throw new Problem(
                401, "token_expired", "this invitation is from before a recovery; ask for another");
          }
          next.run();
        });
  }

  private static void save(
      ApiCall call, Caller caller, Command command, Function<Result, FullHttpResponse> render) {
    commit(call, caller, command, saved -> call.reply(ApiCall.respond(saved, render)));
  }

  /** The house's first waits until the shard has its erasures, which would otherwise empty it. */
  private static void commit(ApiCall call, Caller caller, Command command, Consumer<Result> next) {
    call.lane().bidRates().admit(caller, command.getSerializedSize());
    String place = command.getSale();
    Consumer<Outcome<ByteString>> done = call.then(saved -> next.accept(Bids.result(saved)));
    Runnable send =
        () ->
            call.route(
                router -> router.command(place, caller.name(), command.toByteString(), done));
    Consumer<Outcome<ByteString>> sendOrPrepare =
        progress -> {
          if (found(progress).getHouse().getHasProfiles()) {
            send.run();
          } else {
            HouseShards.prepare(call, place, caller.house(), List.of(), send);
          }
        };
    call.fetch(
        HouseShards.progressOf(caller.house(), place).build(),
        progress -> call.step(() -> sendOrPrepare.accept(progress)));
  }

  private static FullHttpResponse render(Result result) {
    Profile profile = result.getProfile();
    return Responses.ok(
        out ->
            out.textOrNull("name", profile.getName())
                .textOrNull("email", profile.getEmail())
                .textOrNull("telephone", profile.getTelephone())
                .textOrNull("address", profile.getAddress())
                .flag("email_notices", profile.getEmailNotices() || !profile.hasEmailNotices())
                .flag("text_notices", profile.getTextNotices())
                .number("revision", profile.getRevision()));
  }
}
