package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import gavel.auction.state.ChargeLines;
import gavel.gateway.json.MoneyJson;
import gavel.gateway.json.Problem;
import gavel.gateway.json.Times;
import gavel.protocol.Outcomes;
import gavel.protocol.PlatformIds;
import gavel.protocol.auction.LotEntry;
import gavel.protocol.auction.LotPage;
import gavel.protocol.auction.LotView;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleView;
import gavel.protocol.auction.SettlementView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;

/**
 * Writes a sale's results as CSV, a page of lots at a time. Nothing is sent until all is read, so a
 * failure half way is an error and never a short file.
 */
final class ResultsExport {
  private static final int MAX_BYTES = 128 << 20;
  private static final int PAGE = 1_000;
  private static final String HEADER =
      "lot,title,status,buyer,paddle,hammer,premium,tax,total,currency,"
          + "price,bids,opening,reserve,closed_at,settlement,settlement_status,consignor,quantity,"
          + "closing_group,buyer_name,invoice";

  /** A spreadsheet drops these, and runs what follows. */
  private static final Pattern UNSEEN = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

  /** Where a cell could begin, whichever separator a spreadsheet splits at, with a formula next. */
  private static final Pattern FORMULA =
      Pattern.compile("(^|[;\\t\\r\\n])(?=[\\p{Z}\\s\"]*+[-=+@＝＋－＠])");

  private final ApiCall call;
  private final SaleView sale;
  private final List<byte[]> parts = new ArrayList<>();
  private long bytes;

  private record Rows(String text, String next) {}

  private ResultsExport(ApiCall call, SaleView sale) {
    this.call = call;
    this.sale = sale;
  }

  static void start(ApiCall call) {
    // Excel needs the mark to read UTF-8; other programs take it for part of the first heading.
    String mark = call.request().flag("bom") ? "\uFEFF" : "";
    call.withSale(
        sale -> {
          var export = new ResultsExport(call, sale);
          String lines = ChargeLines.isItemised(sale.getTerms()) ? ",lines" : "";
          String platform = sale.getTerms().getPlatformsCount() > 0 ? ",platform" : "";
          export.parts.add((mark + HEADER + lines + platform + "\r\n").getBytes(UTF_8));
          export.readAfter("");
        });
  }

  private void readAfter(String cursor) {
    call.read(
        MomentCursor.split(call.request().query(Query.Kind.RESULTS).setAfter(cursor))
            .setLimit(PAGE),
        result -> rows(ApiCall.unrefused(result).getLots(), result.getMoment()),
        this::add);
  }

  private void add(Rows rows) {
    parts.add(rows.text().getBytes(UTF_8));
    bytes += parts.getLast().length;
    if (bytes > MAX_BYTES) {
      throw Problem.tooLarge("the export is over 128 MiB; page through /results instead");
    }
    call.gather(parts.getLast().length);
    if (!rows.next().isEmpty()) {
      readAfter(rows.next());
      return;
    }
    FullHttpResponse response =
        Responses.bytes(200, "text/csv; charset=utf-8", parts.toArray(byte[][]::new));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_DISPOSITION, "attachment; filename=\"results.csv\"");
    call.reply(response);
  }

  private Rows rows(LotPage page, long moment) {
    var text = new StringBuilder();
    try {
      for (LotEntry lot : page.getLotsList()) {
        CSVFormat.RFC4180.printRecord(
            text,
            Stream.of(Stream.of(row(lot)), lines(lot), platform(lot)).flatMap(it -> it).toArray());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Rows(text.toString(), MomentCursor.of(moment, page.getNext()));
  }

  private Object[] row(LotEntry lot) {
    LotView view = lot.getView();
    SettlementView owed = lot.getSettlement();
    boolean closed = lot.hasSettlement();
    // A ledger of 0.6.0 tells only the paddle at the close.
    int paddle = lot.getBuyerPaddle() == 0 ? owed.getPaddle() : lot.getBuyerPaddle();
    return new Object[] {
      inert(view.getLot()),
      inert(view.getTitle()),
      closed ? Outcomes.word(owed) : view.getStatus().name().toLowerCase(Locale.ROOT),
      inert(owed.getBuyer()),
      paddle == 0 ? "" : paddle,
      major(closed, owed.getAmounts().getHammer()),
      major(closed, owed.getAmounts().getPremium()),
      major(closed, owed.getAmounts().getTax()),
      major(closed, owed.getAmounts().getTotal()),
      sale.getTerms().getCurrency(),
      major(view.getPrice() != 0, view.getPrice()),
      view.getBids(),
      major(true, lot.getSpec().getOpening()),
      major(lot.getSpec().getReserve() != 0, lot.getSpec().getReserve()),
      closed ? Times.format(owed.getSettlement().getClosedAt()) : "",
      owed.getSettlement().getId(),
      closed ? MoneyJson.status(owed.getSettled()) : "",
      inert(lot.getSpec().getConsignor()),
      view.getQuantity() == 0 ? "" : view.getQuantity(),
      inert(lot.getSpec().getClosingGroup()),
      inert(lot.getBuyerName()),
      owed.getBuyer().isEmpty()
          ? ""
          : inert(MoneyJson.reference(sale.getSale(), lot.getReference(), paddle))
    };
  }

  /** Only a sale that has charges has this column. */
  private Stream<String> lines(LotEntry lot) {
    return ChargeLines.isItemised(sale.getTerms())
        ? Stream.of(
            inert(
                lot.getSettlement().getAmounts().getLinesList().stream()
                    .map(line -> line.getCode() + " " + major(true, line.getAmount()))
                    .collect(Collectors.joining("; "))))
        : Stream.empty();
  }

  /** Only a sale that lists platforms has this column. */
  private Stream<String> platform(LotEntry lot) {
    return sale.getTerms().getPlatformsCount() > 0
        ? Stream.of(inert(PlatformIds.platform(lot.getSettlement().getBuyer())))
        : Stream.empty();
  }

  private String major(boolean present, long minor) {
    return present ? BigDecimal.valueOf(minor, sale.getMinorDigits()).toPlainString() : "";
  }

  /** Stops a spreadsheet from running someone's text as a formula. */
  private static String inert(String text) {
    return FORMULA.matcher(UNSEEN.matcher(text).replaceAll("")).replaceAll("$1'");
  }
}
