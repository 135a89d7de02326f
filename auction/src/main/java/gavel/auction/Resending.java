package gavel.auction;

import gavel.protocol.auction.Adjustment;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.store.LotRecord;
import java.util.ArrayList;
import java.util.List;

/** Delivers a sale's settlements again, for an accounts system that has lost some. */
final class Resending {
  private static final int LOTS_A_STEP = 200;

  private final Books books;
  private final Outbox outbox;

  Resending(Books books, Outbox outbox) {
    this.books = books;
    this.outbox = outbox;
  }

  Result step(OwnerCommand.Resend resend) {
    Sale sale = books.findSaleToChange(resend.getSale());
    if (sale == null || !books.shard.hasThirdRules()) {
      return Result.getDefaultInstance();
    }
    List<LotRecord> lots = new ArrayList<>();
    books.records.scanAfter(
        Keys.lots(sale.id),
        Keys.lots(sale.id).lot(resend.getAfter()),
        (_, value) -> {
          lots.add(Records.parse(value, LotRecord.parser()));
          return lots.size() < LOTS_A_STEP;
        });
    for (LotRecord lot : lots) {
      if (lot.hasSettlement()) {
        outbox.addAgain(sale, lot.getSettlement());
        lot.getAdjustmentsList()
            .forEach(adjustment -> outbox.addAgain(sale, asSent(lot.getSettlement(), adjustment)));
      }
    }
    String next = lots.size() < LOTS_A_STEP ? "" : lots.getLast().getLot();
    return Result.newBuilder().setLots(LotPage.newBuilder().setNext(next)).build();
  }

  private static Settlement asSent(Settlement settlement, Adjustment adjustment) {
    return settlement.toBuilder()
        .setId(adjustment.getId())
        .setAdjusts(adjustment.getSettlement())
        .setSequence(adjustment.getSequence())
        .setPublicSequence(adjustment.getPublicSequence())
        .setBuyer(adjustment.getBuyer())
        .setPaddle(adjustment.getPaddle())
        .setHammer(adjustment.getAmounts().getHammer())
        .setPremium(adjustment.getAmounts().getPremium())
        .setTax(adjustment.getAmounts().getTax())
        .setTotal(adjustment.getAmounts().getTotal())
        .setClosedAt(adjustment.getAt())
        .build();
  }
}
