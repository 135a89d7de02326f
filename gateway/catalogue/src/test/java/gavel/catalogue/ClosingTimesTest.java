package gavel.catalogue;

import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.lots;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClosingTimesTest {
  private static final String HEADER = "Lot|Title|Opening|Ends At\n";

  private static List<String> ends(List<LotSpec> lots) {
    return lots.stream().map(lot -> Instant.ofEpochMilli(lot.getEndsAt()).toString()).toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2030-07-01 19:00",
        "2030-07-01T19:00:00",
        "2030-07-01T18:00:00.000Z",
        "2030-07-01 14:00-04:00",
        "2030/7/1 18:00 UTC",
        "1 July 2030 19:00",
        "Monday, 1st July 2030 at 7pm",
        "01-Jul-30 7:00 PM",
        "Jul 1, 2030, 7:00:00\u202Fp.m.",
        "01.07.2030 19.00"
      })
  void sevenInALondonJulyIsSixUtc(String cell) throws BadFile {
    assertThat(ends(lots(HEADER + "1|a|5|" + cell, LONDON)))
        .containsExactly("2030-07-01T18:00:00Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2030-10-27 01:30 | happens twice in Europe/London; add the offset +01:00 or Z
      2030-03-31 01:30 | is a time that the clocks skip
      01/07/2030 19:00 | could have its day or its month first
      2030-07-01       | is not a date with a time of day
      19:00            | is not a date with a time of day
      2030-02-30 19:00 | is not a date with a time of day
      2030-07-01 19:00 EST | is said to be in EST
      47665.79         | is not a date with a time of day
      """)
  void refuses(String cell, String message) {
    assertThat(faults(() -> lots(HEADER + "1|a|5|" + cell, LONDON)))
        .singleElement()
        .asString()
        .startsWith("D2: \"" + cell + "\" " + message);
  }

  @Test
  void anOffsetSettlesTheRepeatedHour() throws BadFile {
    assertThat(ends(lots(HEADER + "1|a|5|2030-10-27 01:30+01:00", LONDON)))
        .containsExactly("2030-10-27T00:30:00Z");
  }

  @Test
  void aLocalTimeNeedsAZone() throws BadFile {
    var nowhere = Samples.sale("GBP", SaleTerms.Kind.TIMED, "");
    String file = HEADER + "1|a|5|2030-07-01 19:00";
    assertThat(faults(() -> lots(file, nowhere)))
        .singleElement()
        .asString()
        .contains("give a zone");
    assertThat(ends(lots(file, nowhere, "zone=Asia/Tokyo")))
        .containsExactly("2030-07-01T10:00:00Z");
  }

  @Test
  void otherRowsOrAHintSettleTheOrderOfDayAndMonth() throws BadFile {
    String one = HEADER + "1|a|5|1/2/2030 19:00\n";
    assertThat(ends(lots(one, LONDON, "dates=dmy"))).startsWith("2030-02-01T19:00:00Z");
    assertThat(ends(lots(one + "2|a|5|1/13/2030 19:00", LONDON)))
        .startsWith("2030-01-02T19:00:00Z");
  }

  @Test
  void dateAndTimeMayHaveAColumnEach() throws BadFile {
    String file = "Lot,Title,Opening,End Date,End Time\n1,a,5,13/01/2030,19:00";
    assertThat(ends(lots(file, LONDON))).containsExactly("2030-01-13T19:00:00Z");
  }

  @Test
  void aTimedSalesLotsAreListedInNaturalOrderAndStillLeadBackToTheirRows() throws BadFile {
    String file = HEADER + "27A|a|5\n10|a|5\n2|a|5";
    var listing =
        Catalogue.read(file.getBytes(UTF_8), LONDON, Samples.hints("first_close=2030-01-01 19:00"));
    assertThat(listing.items()).map(LotSpec::getLot).containsExactly("2", "10", "27A");
    assertThat(listing.row(0)).isEqualTo(4);
  }

  @Test
  void onlyATimedSaleNeedsTimes() throws BadFile {
    String file = "Lot,Title,Opening\n1,a,5";
    assertThat(faults(() -> lots(file, LONDON)))
        .containsExactly("0: a timed sale needs a first close, or a column headed Ends At");
    assertThat(lots(file, Samples.LIVE).getFirst().getEndsAt()).isZero();
  }
}
