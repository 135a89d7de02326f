package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.auction.LotSpec;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files in which a spreadsheet made 25 of 25,000, and the sound ones that are most like them. */
class LostThousandsTest {
  /** In a workbook, whole figures are numbers and the rest is text. Rows end with a slash. */
  private static LotSpec first(String kind, String decimal, String columns, String amounts)
      throws BadFile {
    String header = "Lot;Title;Opening;" + columns;
    var text = new StringBuilder(header + "\n");
    var sheet = new SheetXml().header(header.split(";", -1));
    int lot = 0;
    for (String cells : amounts.split("/", -1)) {
      String row = ++lot + ";Clock;" + cells;
      text.append(row).append('\n');
      sheet.row(
          Stream.of(row.split(";", -1))
              .map(
                  cell -> cell.matches("\\d+") ? "<c><v>" + cell + "</v></c>" : SheetXml.text(cell))
              .collect(joining()));
    }
    byte[] file = kind.equals("csv") ? text.toString().getBytes(UTF_8) : sheet.bytes();
    return Catalogue.read(file, LIVE, hints("decimal=" + decimal)).items().getFirst();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      xlsx | ''    | Estimate       | 1;£1,000 - £1,500       | 1
      csv  | ''    | Estimate       | 1;£1,000 - £1,500       | 1
      csv  | ''    | Estimate       | 1;£1,000 - £1,500/1;£20 - £30/50;£80 - £90 | 1
      csv  | ''    | Estimate       | 1;£1,000 - £1,500/2000;£2,000 - £3,000 | 1
      xlsx | point | LowEst;HighEst | 80;100.00;150.00        | 80
      xlsx | point | LowEst;HighEst | 80;99.50;1,500.00       | 80
      xlsx | comma | LowEst;HighEst | 80;100,00;150,00        | 80
      xlsx | comma | LowEst;HighEst | 80;100,-;150,-           | 80
      xlsx | ''    | Estimate       | 80;100,- - 150,-         | 80
      csv  | ''    | LowEst;HighEst | 80;100,-;150,50          | 80
      csv  | ''    | LowEst;HighEst | 5;5,000;8,000           | 5
      csv  | ''    | Estimate       | 10;£5,000 - £8,000      | 10
      csv  | ''    | Estimate       | £25;£30,000 - £40,000   | 25
      xlsx | ''    | Estimate       | £25;£30,000 - £40,000   | 25
      """)
  void aSoundFileIsRead(String kind, String decimal, String columns, String amounts, long opening)
      throws BadFile {
    assertThat(first(kind, decimal, columns, amounts).getOpening()).isEqualTo(opening * 100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      xlsx | ''    | LowEst;HighEst | 25;£30,000;£40,000       | C2
      xlsx | comma | LowEst;HighEst | 25;£ 30.000;£ 40.000     | C2
      xlsx | ''    | Reserve        | £25,000;30               | D2
      xlsx | ''    | LowEst;HighEst | £25,000;30;£40,000       | D2
      xlsx | comma | Reserve        | 25;30.000,50             | C2
      csv  | ''    | Estimate       | 25;£30,000 - £40,000     | C2
      csv  | comma | Estimate       | 25;30.000,00 - 40.000,00 | C2
      xlsx | ''    | Reserve;Estimate | £5;1;£1,000 - £1,500   | D2
      csv  | ''    | Estimate       | 1;£1,000 - £1,500/200;£200 - £300 | C2
      xlsx | ''    | Reserve        | 25;300,00                | D2
      xlsx | ''    | Reserve        | 25;/250,-;               | C3
      xlsx | ''    | Reserve        | 25;300,-                 | D2
      csv  | ''    | Reserve        | 1.2;/250,-;              | C3
      xlsx | point | Reserve        | 25;30/200;250.00         | D3
      """)
  void aHalfConvertedFileIsRefused(
      String kind, String decimal, String columns, String amounts, String cell) {
    assertThat(faults(() -> first(kind, decimal, columns, amounts)))
        .singleElement()
        .asString()
        .startsWith(cell)
        .contains("thousands");
  }

  /** Pins a limit: the bytes are also those of a lot that starts at 1. */
  @Test
  @Tag("known-limit")
  void aThousandThatBecameOneIsStillImported() throws BadFile {
    long opening = first("xlsx", "", "Estimate", "1;£1,000 - £1,500").getOpening();
    assertThatThrownBy(() -> assertThat(opening).isEqualTo(100_000))
        .isInstanceOf(AssertionError.class);
  }

  /** Pins a limit: the bytes are also those of a cheap lot. */
  @Test
  @Tag("known-limit")
  void aRowWhoseEveryAmountWasConvertedIsStillImported() throws BadFile {
    long opening = first("xlsx", "", "LowEst;HighEst", "25;30;40").getOpening();
    assertThatThrownBy(() -> assertThat(opening).isEqualTo(2_500_000))
        .isInstanceOf(AssertionError.class);
  }
}
