package gavel.gateway.api;

import gavel.auction.catalogue.Announcements;
import gavel.auction.state.Moves;
import gavel.gateway.json.BidderJson;
import gavel.gateway.json.Fields;
import gavel.gateway.json.SaleJson;
import gavel.protocol.auction.EndSale;
import gavel.protocol.auction.LowerMaximum;
import gavel.protocol.auction.LowerReserve;
import gavel.protocol.auction.Pause;
import gavel.protocol.auction.Reoffer;
import gavel.protocol.auction.Resume;
import gavel.protocol.auction.Rostrum;
import gavel.protocol.auction.Rostrum.Action;
import gavel.protocol.auction.Withdraw;
import java.util.List;

/** What a clerk does while a sale runs. */
final class ClerkRoutes {
  /** A logged command cannot gain an action, so putting back is a flag, and a step is an ask. */
  private enum Word {
    OPEN,
    BID,
    ASK,
    STEP,
    FAIR_WARNING,
    HAMMER,
    PASS,
    REOPEN,
    CONFIRM,
    PUT_BACK
  }

  private static final int MAX_NAMED_BIDS = 1_000;

  private ClerkRoutes() {}

  static void rostrum(ApiCall call) {
    Fields fields = call.request().fields();
    Word word = fields.choice("action", List.of(Word.values()));
    Action action =
        switch (word) {
          case PUT_BACK -> Action.UNSPECIFIED;
          case STEP -> Action.ASK;
          default -> Action.valueOf(word.name());
        };
    switch (action) {
      case OPEN -> fields.only("action", "version", "reason", "last_lot", "last_version");
      case BID ->
          fields.only(
              "action", "version", "reason", "amount", "bidder", "paddle", "source", "override");
      case ASK -> fields.only("action", "version", "reason", "amount");
      case HAMMER -> fields.only("action", "version", "reason", "bidder", "paddle");
      default -> fields.only("action", "version", "reason");
    }
    var rostrum =
        Rostrum.newBuilder()
            .setLot(call.request().lot())
            .setAction(action)
            .setPutBack(word == Word.PUT_BACK)
            .setVersion(fields.number("version", 1, Fields.MAX_MONEY))
            .setBidder(fields.optionalId("bidder"))
            .setPaddle(BidderJson.paddle(fields));
    if (fields.has("last_lot") || fields.has("last_version")) {
      rostrum
          .setLastLot(fields.id("last_lot"))
          .setLastVersion(fields.number("last_version", 1, Fields.MAX_MONEY));
    }
    if (fields.flag("override")) {
      rostrum.setOverride(true).setAmount(fields.optionalMoney("amount"));
    } else if (word == Word.STEP) {
      rostrum.setStep(fields.number("amount", 0, Fields.MAX_MONEY));
    } else if (action == Action.BID || action == Action.ASK) {
      rostrum.setAmount(fields.money("amount"));
    }
    if (action == Action.BID) {
      rostrum.setSource(
          fields.optionalChoice("source", List.of(Rostrum.Source.FLOOR, Rostrum.Source.TELEPHONE)));
    }
    call.command(call.request().command(fields).setRostrum(rostrum).build(), LotRoutes::fullEntry);
  }

  static void withdraw(ApiCall call) {
    Fields fields = call.request().fields().only("version", "reason");
    var withdraw = Withdraw.newBuilder().setLot(call.request().lot()).setVersion(seen(fields));
    call.command(
        call.request().command(fields).setWithdraw(withdraw).build(), LotRoutes::fullEntry);
  }

  static void reoffer(ApiCall call) {
    Request request = call.request();
    Fields fields =
        request
            .fields()
            .only(
                "version",
                "new_lot",
                "opening",
                "ends_at",
                "carry_bids",
                "strike",
                "paddles",
                "reason");
    var reoffer =
        Reoffer.newBuilder()
            .setLot(request.lot())
            .setVersion(seen(fields))
            .setNewLot(fields.optionalId("new_lot"))
            .setOpening(fields.optionalMoney("opening"))
            .setCarryBids(fields.flag("carry_bids"))
            .setBidsAStep(fields.flag("carry_bids") ? Moves.A_STEP : 0)
            .addAllStrike(fields.counts("strike", MAX_NAMED_BIDS));
    for (Fields paddle : fields.objects("paddles", MAX_NAMED_BIDS)) {
      paddle.only("sequence", "paddle");
      reoffer
          .addPaddlesBuilder()
          .setSequence(paddle.number("sequence", 1, Fields.MAX_MONEY))
          .setPaddle(BidderJson.requiredPaddle(paddle));
    }
    call.withTerms(
        sale -> {
          if (fields.has("ends_at")) {
            reoffer.setEndsAt(fields.time("ends_at", SaleJson.zone(sale)));
          }
          call.command(
              request.readBy(sale, request.command(fields).setReoffer(reoffer)),
              LotRoutes::fullEntry);
        });
  }

  static void lowerReserve(ApiCall call) {
    Fields fields = call.request().fields().only("reserve", "reason");
    var lower =
        LowerReserve.newBuilder()
            .setLot(call.request().lot())
            .setReserve(fields.number("reserve", 0, Fields.MAX_MONEY));
    call.command(
        call.request().command(fields).setLowerReserve(lower).build(), LotRoutes::fullEntry);
  }

  static void lowerMaximum(ApiCall call) {
    Fields fields = call.request().fields().only("amount", "bidder", "version", "reason");
    var lower =
        LowerMaximum.newBuilder()
            .setLot(call.request().lot())
            .setAmount(fields.money("amount"))
            .setBidder(fields.optionalId("bidder"))
            .setVersion(seen(fields));
    call.command(
        call.request().command(fields).setLowerMaximum(lower).build(), LotRoutes::fullEntry);
  }

  static void pause(ApiCall call) {
    Fields fields = call.request().fields().only("message", "reason");
    var pause =
        Pause.newBuilder().setMessage(fields.optionalText("message", Announcements.MAX_CHARS));
    call.command(call.request().command(fields).setPause(pause).build(), SaleRoutes::sale);
  }

  static void resume(ApiCall call) {
    var command = call.request().command(call.request().fields().only("reason"));
    call.command(command.setResume(Resume.getDefaultInstance()).build(), SaleRoutes::sale);
  }

  static void end(ApiCall call) {
    var command = call.request().command(call.request().fields().only("reason"));
    call.command(command.setEndSale(EndSale.getDefaultInstance()).build(), SaleRoutes::sale);
  }

  /** The version that the clerk saw, or zero to act on whatever the lot is now. */
  private static long seen(Fields fields) {
    return fields.optionalNumber("version", 1, Fields.MAX_MONEY, 0);
  }
}
