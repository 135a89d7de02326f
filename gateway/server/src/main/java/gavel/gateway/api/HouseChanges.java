package gavel.gateway.api;

import gavel.auction.state.Spellings;
import gavel.directory.HouseEdit;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.house.Endpoint;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HousePage;
import gavel.routing.Failure;
import gavel.routing.Outcome;
import io.netty.handler.codec.http.FullHttpResponse;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/** Records a change to a house in the directory, and answers once it holds in all its sales. */
final class HouseChanges {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int SECRET_BYTES = 32;
  private static final int MAX_URL_CHARS = 2000;

  private HouseChanges() {}

  /** The start of a change by this caller. */
  static HouseChange.Builder of(Request request, Fields fields) {
    var change =
        HouseChange.newBuilder()
            .setHouse(request.caller().house())
            .setBy(request.caller().name())
            .setKey(Objects.requireNonNullElse(request.key(), UUID.randomUUID().toString()))
            .setDigest(request.digest())
            .setReason(fields.optionalText("reason", Fields.MAX_LINE_CHARS));
    return request.parameters("based_on").isEmpty() ? change : change.setBasedOn(request.basedOn());
  }

  /** Reads {@code url} and {@code new_secret}, and draws the secret that it may need. */
  static Endpoint endpoint(Fields fields) {
    byte[] secret = new byte[SECRET_BYTES];
    RANDOM.nextBytes(secret);
    return Endpoint.newBuilder()
        .setUrl(fields.text("url", MAX_URL_CHARS))
        .setNewSecret(fields.flag("new_secret"))
        .setSecret("whsec_" + Base64.getEncoder().encodeToString(secret))
        .build();
  }

  static void commit(
      ApiCall call, HouseChange.Builder asked, Function<HouseChange, FullHttpResponse> render) {
    commit(call, Ask.newBuilder().setChangeHouse(asked).build(), render);
  }

  static void commit(ApiCall call, Ask ask, Function<HouseChange, FullHttpResponse> render) {
    ask(
        call,
        ask,
        outcome -> {
          Answer answer = recorded(outcome);
          HousePage house = answer.getHouse();
          HouseChange first = house.getChanges(0);
          if (!HouseEdit.isCopy(ask.getChangeHouse(), first)) {
            throw new Problem(422, "key_reused", "the key was used for another request");
          }
          if (!answer.getSpreading()) {
            HouseShards.awaitChange(call, house, first, () -> call.reply(render.apply(first)));
          } else if (call.isOverdue()) {
            throw HouseShards.notEverywhereYet();
          } else {
            commit(call, ask, render);
          }
        });
  }

  /** Asks the directory to record something. */
  static void ask(ApiCall call, Ask ask, Consumer<Outcome<Answer>> next) {
    if (call.lane().tokens().revocations().isStale()) {
      // The question would wait for a link, and its author may have been revoked meanwhile.
      throw Problem.of(Failure.NO_QUORUM);
    }
    call.lane().router().ask(ask, outcome -> call.step(() -> next.accept(outcome)));
  }

  /**
   * Begins a question about a person. Nothing else would show that an id with a pasted space has
   * matched nobody, so that is refused, unless its key has an answer already.
   */
  static Ask.Builder about(String id, Request request, Fields fields) {
    boolean spaced = !fields.flag("exact_id") && !Spellings.stripped(id).equals(id);
    if (spaced && request.key() == null) {
      throw spacedId();
    }
    return Ask.newBuilder().setOnlyRetry(spaced);
  }

  static Problem spacedId() {
    return Problem.invalid(
        "the id has spaces or invisible marks around it; remove them, or if they are part of it, add \"exact_id\": true");
  }

  static Problem noSuchWebhook() {
    return new Problem(404, "no_such_webhook", "the house has no webhook with this id");
  }

  /** A change that got no answer may have been recorded, unless it was too new to be sent. */
  static Answer answered(Outcome<Answer> outcome) {
    if (outcome instanceof Outcome.Done<Answer>(Answer answer)) {
      return answer;
    }
    boolean unsent = outcome.equals(new Outcome.Failed<Answer>(Failure.UPGRADING));
    throw Problem.of(unsent ? Failure.UPGRADING : Failure.OUTCOME_UNKNOWN);
  }

  private static Answer recorded(Outcome<Answer> outcome) {
    Answer answer = answered(outcome);
    if (answer.hasHouse()) {
      return answer;
    }
    throw switch (answer.getDetail()) {
      case "edited_meanwhile" ->
          new Problem(409, "edited_meanwhile", "it has been changed since; read it again");
      case "new_key" -> spacedId();
      case "no_such_webhook" -> noSuchWebhook();
      case "too_many_webhooks" ->
          new Problem(
              409, "too_many_webhooks", "a house may have " + HouseEdit.MAX_WEBHOOKS + " webhooks");
      case "too_large" ->
          new Problem(
              413,
              "too_large",
              "a disk is filling, and this house has had its share; tell the operator");
      case String detail when detail.startsWith("url") -> Problem.invalid(detail);
      default -> new Problem(503, "upgrading", "this must wait until the upgrade is complete");
    };
  }
}
