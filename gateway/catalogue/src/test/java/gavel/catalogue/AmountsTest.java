package gavel.catalogue;

import static gavel.catalogue.Samples.faults;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmountsTest {
  private static List<Long> openings(String currency, String hint, String... cells) throws BadFile {
    var file = new StringBuilder("Lot\tTitle\tOpening\n");
    for (int i = 0; i < cells.length; i++) {
      file.append(i).append("\tVase\t").append(cells[i]).append('\n');
    }
    var sale = Samples.sale(currency, SaleTerms.Kind.LIVE, "");
    return Samples.lots(file.toString(), sale, hint).stream().map(LotSpec::getOpening).toList();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      GBP | £1,200        | 120000
      GBP | 1,200.50      | 120050
      GBP | 1.200,50      | 120050
      GBP | GBP 12.5      | 1250
      GBP | 1200.000      | 120000
      EUR | 1 200,50 €    | 120050
      EUR | 1.200.000     | 120000000
      EUR | 200,-         | 20000
      EUR | € 1.200,--    | 120000
      CHF | 1'200.–       | 120000
      CHF | CHF 1'200.05  | 120005
      USD | $0.99         | 99
      USD | US$5          | 500
      CAD | $5            | 500
      SEK | 1 200 kr      | 120000
      INR | ₹12,00,000    | 120000000
      JPY | ¥1,200        | 1200
      KWD | 0.125         | 125
      GBP | 90071992547409.91 | 9007199254740991
      """)
  void reads(String currency, String cell, long minor) throws BadFile {
    assertThat(openings(currency, "", cell)).containsExactly(minor);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      EUR | 1.200    | could be 1.200 or 1200
      KWD | 1,200    | could be 1200 or 1.200
      GBP | 10.0051  | has more decimal places than GBP
      JPY | 10.5     | has more decimal places than JPY
      GBP | €50      | is not in the sale's currency
      GBP | 50 USD   | is not in the sale's currency
      GBP | -50      | is not an amount
      GBP | (50)     | is not an amount
      GBP | 5k       | is not an amount
      GBP | 1,2,3    | is not an amount
      GBP | 100 200 3 | is not an amount
      GBP | 1.23E+06 | may have lost digits
      GBP | 90071992547409.92 | is too large
      """)
  void refuses(String currency, String cell, String message) {
    assertThat(faults(() -> openings(currency, "", cell)))
        .singleElement()
        .asString()
        .startsWith("C2: \"" + cell + "\" " + message);
  }

  @Test
  void otherCellsOrAHintSettleWhatOneCellCannot() throws BadFile {
    assertThat(openings("EUR", "", "1.200", "2,50")).containsExactly(120_000L, 250L);
    assertThat(openings("EUR", "decimal=comma", "1.200")).containsExactly(120_000L);
    assertThat(openings("EUR", "decimal=point", "1.200")).containsExactly(120L);
  }

  @Test
  void cellsThatDisagreeSettleNothing() {
    assertThat(faults(() -> openings("EUR", "", "1,200", "2,50", "2.50")))
        .satisfiesExactly(
            first -> assertThat(first).startsWith("C2: \"1,200\" could be"),
            second -> assertThat(second).startsWith("C3: \"2,50\" has another decimal mark"));
  }

  @Test
  void twoDecimalMarksShowThatASpreadsheetConvertedHalfTheFile() {
    assertThat(faults(() -> openings("EUR", "", "1.2", "250,50", "25")))
        .singleElement()
        .asString()
        .startsWith("C3: \"250,50\" has another decimal mark than 1.2");
  }
}
