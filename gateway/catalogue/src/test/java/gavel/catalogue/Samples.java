package gavel.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.util.Currency;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

final class Samples {
  static final SaleView LIVE = sale("GBP", SaleTerms.Kind.LIVE, "");
  static final SaleView LONDON = sale("GBP", SaleTerms.Kind.TIMED, "Europe/London");

  private Samples() {}

  static SaleView sale(String currency, SaleTerms.Kind kind, String zone) {
    return SaleView.newBuilder()
        .setTerms(SaleTerms.newBuilder().setCurrency(currency).setKind(kind).setTimeZone(zone))
        .setMinorDigits(Currency.getInstance(currency).getDefaultFractionDigits())
        .build();
  }

  /** Hints written as name=value. */
  static Hints hints(String... given) {
    return Hints.parse(
        name ->
            List.of(given).stream()
                .filter(hint -> hint.startsWith(name + "="))
                .map(hint -> hint.substring(name.length() + 1))
                .toList());
  }

  static List<LotSpec> lots(String file, SaleView sale, String... hints) throws BadFile {
    return Catalogue.read(file.getBytes(UTF_8), sale, hints(hints)).items();
  }

  /** Each fault as "cell: message", or "row: message" for a whole row. */
  static List<String> faults(ThrowingCallable reading) {
    BadFile bad = catchThrowableOfType(BadFile.class, reading);
    return bad == null
        ? List.of()
        : bad.faults().stream()
            .map(f -> (f.cell().isEmpty() ? "" + f.row() : f.cell()) + ": " + f.message())
            .toList();
  }
}
