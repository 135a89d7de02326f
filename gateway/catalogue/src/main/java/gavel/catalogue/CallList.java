package gavel.catalogue;

import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.Call;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.SaleView;
import java.util.ArrayList;
import java.util.List;

/** Reads the telephone calls that clients have booked. */
public final class CallList {
  private static final Field LOT = Catalogue.LOT;
  private static final Field TELEPHONE =
      Field.of(
          "telephone",
          Field.Use.OPTIONAL,
          "Telephone, Telephone Number, Phone, Phone Number, Tel, Mobile");
  private static final Field CALLER =
      Field.of("caller", Field.Use.OPTIONAL, "Caller, Called By, Staff");
  private static final List<Field> FIELDS =
      List.of(LOT, BidList.BIDDER, BidList.PADDLE, TELEPHONE, CALLER);

  private CallList() {}

  public static Listing<Call> read(byte[] file, SaleView sale, Hints hints) throws BadFile {
    Table table = Table.read(file, hints, new Headings(FIELDS, List.of(), hints.columns()));
    BidList.requireClients(table);
    if (table.rows().size() > SizeLimits.MAX_CALLS) {
      throw new BadFile(
          table.rows().get(SizeLimits.MAX_CALLS).number(),
          "a file may have " + SizeLimits.MAX_CALLS + " calls; split it here");
    }
    table.refuseDataAbove(LOT, _ -> true);
    var amounts = new Amounts(table, List.of(), sale, hints);
    var lots = new Ids(table, LOT, amounts, /* lots= */ true);
    var bidders = new Ids(table, BidList.BIDDER, amounts, /* lots= */ false);
    List<Call> calls = new ArrayList<>();
    for (Row row : table.rows()) {
      var call =
          Call.newBuilder()
              .setLot(lots.reference(row, sale))
              .setBidder(bidders.reference(row, sale))
              .setCaller(Table.unlessNone(table.line(row, CALLER)));
      table.value(row, BidList.PADDLE, cell -> call.setPaddle(BidderList.paddle(cell)));
      table.value(row, TELEPHONE, cell -> call.setTelephone(telephone(cell)));
      calls.add(call.build());
    }
    var command = Command.newBuilder();
    command.getBookCallsBuilder().addAllCalls(calls);
    return new Listing<>(
        table, table.rows(), calls, command, (read, _) -> read.ends(CallList::describe));
  }

  private static String telephone(SheetCell cell) throws Unreadable {
    if (cell.kind() == SheetCell.Kind.NUMBER || Ids.EXPONENT.matcher(cell.text()).matches()) {
      throw new Unreadable(
          "was made a number by the spreadsheet; format the column as text and retype it");
    }
    if (Placeholders.saysNone(cell)) {
      return "";
    }
    if (!cell.text().matches("(?s).*[1-9].*")) {
      throw new Unreadable(
          "is not a telephone number; give one, or clear this to keep the client's");
    }
    return cell.text().replaceFirst("^'", "");
  }

  private static String describe(Call call) {
    String who = call.getBidder().isEmpty() ? "paddle " + call.getPaddle() : call.getBidder();
    return "lot " + call.getLot() + ", " + (who + " " + call.getTelephone()).strip();
  }
}
