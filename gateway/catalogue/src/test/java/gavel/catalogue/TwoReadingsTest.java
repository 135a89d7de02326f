package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.LONDON;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static gavel.catalogue.Samples.lots;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.SaleView;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text files that could be misread, each beside the ordinary ones that are most like it. */
class TwoReadingsTest {
  private static final String TIMED = "Lot|Title|Opening|Ends At\n";
  private static final SaleView NEW_YORK =
      Samples.sale("USD", SaleTerms.Kind.TIMED, "America/New_York");

  private static Listing<BidderSpec> bidders(String file) throws BadFile {
    return BidderList.read(file.getBytes(UTF_8), LIVE, hints());
  }

  private static String fault(String file, SaleView sale) {
    List<String> faults = faults(() -> lots(file, sale));
    assertThat(faults).hasSize(1);
    return faults.getFirst();
  }

  private static SaleView in(String currency) {
    return Samples.sale(currency, SaleTerms.Kind.LIVE, "");
  }

  private static Instant end(String file, SaleView sale, String... hints) throws BadFile {
    return Instant.ofEpochMilli(lots(file, sale, hints).getFirst().getEndsAt());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GBP | £1,200 | £25,0000  | C3: "£25,0000" has more decimal places
      GBP | £1,200 | £2500,000 | C3: "£2500,000" has more decimal places
      GBP | £1,200 | £25,00    | C2: "£1,200" could be 1200 or 1.200, since the file also has £25,00
      EUR | 1.200  | 12.50     | C2: "1.200" could be 1.200 or 1200, since the file also has 12.50
      EUR | 2,50   | 25.0000   | C3: "25.0000" has more decimal places
      KWD | 1,200  | 25,00     | C2: "1,200" could be
      KWD | 1.200  | 25.00     | C2: "1.200" could be
      KWD | 1.200  | 25,00     | C2: "1.200" could be
      KWD | 1,200  | 25.00     | C2: "1,200" could be
      """)
  void oneSlipDoesNotDivideTheOtherAmounts(String code, String good, String slip, String fault) {
    assertThat(fault("Lot|Title|Opening\n1|a|" + good + "\n2|b|" + slip, in(code)))
        .startsWith(fault);
  }

  @Test
  void aSecondHeaderDropsNoRows() throws BadFile {
    String first = "Lot,Title,Opening\n1,a,5\n";
    assertThat(fault(first + "Lot,Title,Opening,Reserve\n2,b,5,9\n", LIVE))
        .startsWith("3: this header differs from the one in row 1");
    assertThat(fault("1,a,5\nLot,Title,Opening\n2,b,5\n", LIVE))
        .startsWith("1: the row is above the header in row 2");
    assertThat(faults(() -> bidders("Bidder,Name\nann,Ann\nName,ID\nBob,bob\n")))
        .singleElement()
        .asString()
        .startsWith("3: this header differs");
    assertThat(lots("Sale,Spring,2030\n" + first + "LOT,TITLE,OPENING,\n", LIVE).size()).isOne();
    assertThat(bidders("Bidder,Name\nann,Bidder\nBIDDER,NAME\nbob,Bob\n").items())
        .map(BidderSpec::getBidder)
        .containsExactly("ann", "bob");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(UTC)",
        "(gmt)",
        "[UTC-4]",
        "(America/New_York)",
        "(EST)",
        "(Paris time)",
        "(NYC)",
        "(Beijing)",
        "(Central European Time)",
        "(北京时间)"
      })
  void aHeadingsZoneMustBeTheOneInForce(String remark) {
    assertThat(fault("Lot|Title|Opening|End Time " + remark + "\n1|a|5|2030-07-01 19:00", LONDON))
        .contains("but would be read in Europe/London");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(BST)",
        "(UK time)",
        "(London)",
        "(UTC+1)",
        "(local)",
        "(yyyy-mm-dd hh:mm)",
        "(GMT/BST)",
        "(last bid)",
        "(British Summer Time)",
        "(24h)"
      })
  void aRemarkThatAgreesChangesNothing(String remark) throws BadFile {
    assertThat(end("Lot|Title|Opening|End Time " + remark + "\n1|a|5|2030-07-01 19:00", LONDON))
        .isEqualTo("2030-07-01T18:00:00Z");
  }

  @Test
  void aStatedZoneIsSettledByGivingIt() throws BadFile {
    String file = "Lot|Title|Opening|Ends At|Time Zone\n1|a|5|2030-07-01 19:00|";
    assertThat(fault(file + "UTC", LONDON)).contains("is said to be in UTC");
    assertThat(end(file + "UTC", LONDON, "zone=UTC")).isEqualTo("2030-07-01T19:00:00Z");
    for (String name : List.of("ET", "EDT", "Eastern")) {
      assertThat(end(file + name, NEW_YORK)).isEqualTo("2030-07-01T23:00:00Z");
    }
  }

  @Test
  void aSpanOfTimeIsNoOffset() throws BadFile {
    for (String span : List.of("1 July 2030 10:00-11:00", "1 July 2030 7pm-9")) {
      assertThat(fault(TIMED + "1|a|5|" + span, LONDON)).contains("could be a span");
    }
    assertThat(end(TIMED + "1|a|5|2030-11-03 01:30-04:00", NEW_YORK))
        .isEqualTo("2030-11-03T05:30:00Z");
  }

  @Test
  void theOrderOfDayAndMonthNeedsMoreThanOneOddCell() throws BadFile {
    String dotted = TIMED + "1|a|5|01.07.2030 19:00\n";
    assertThat(fault(dotted + "2|a|5|07/13/2030 19:00", LONDON)).contains("day or its month");
    assertThat(fault(dotted, NEW_YORK)).contains("day or its month");
    String two = TIMED + "1|a|5|01/07/2030 19:00\n2|a|5|01/07/2030 19:01\n3|a|5|01/17/2030 19:02\n";
    assertThat(faults(() -> lots(two, LONDON))).hasSize(2);
    assertThat(end(two + "4|a|5|01/17/2030 19:03", LONDON)).isEqualTo("2030-01-07T19:00:00Z");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GBP | Reserve %
      GBP | Reserve (% of low estimate)
      USD | Reserve (cents)
      GBP | Reserve (USD, excl. VAT)
      CAD | Reserve (US$)
      CAD | Reserve (US dollars)
      EUR | Reserve (kr)
      GBP | Reserve (£k)
      GBP | Reserve (£'000)
      GBP | Reserve ('000 GBP)
      GBP | Reserve (kGBP)
      EUR | Reserve (TEUR)
      INR | Reserve (₹ lakhs)
      GBP | Reserve (RMB)
      GBP | Reserve (guineas)
      GBP | Reserve (x100)
      JPY | Reserve (万円)
      USD | Reserve [Singapore dollars]
      """)
  void aHeadingInAnotherUnitIsRefused(String code, String heading) {
    assertThat(fault("Lot|Title|Opening|" + heading + "\n1|a|5|80", in(code))).startsWith("D1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GBP | Reserve (£, excl. VAT)
      GBP | Reserve (excl. buyer's premium and VAT)
      GBP | Reserve (seller's)
      CAD | Reserve (C$)
      USD | Reserve (US dollars)
      SEK | Reserve (kr)
      INR | Reserve (Rs.)
      INR | Reserve (in rupees)
      GBP | Reserve (in £s)
      GBP | Reserve (pounds sterling, if any)
      CNY | Reserve (RMB)
      CHF | Reserve (SFr.)
      TRY | Reserve (TL)
      RUB | Reserve (р.)
      AED | Reserve (د.إ.)
      """)
  void aHeadingInTheSalesMoneyIsRead(String code, String heading) throws BadFile {
    assertThat(lots("Lot|Title|Opening|" + heading + "\n1|a|5|80", in(code)))
        .map(LotSpec::getReserve)
        .containsExactly(8_000L);
  }

  @Test
  void aColumnOfCurrenciesMustAgree() {
    assertThat(fault("Lot,Title,Opening,Currency\n1,a,5,GBP\n2,a,5,USD\n", LIVE))
        .isEqualTo("D3: \"USD\" is not the sale's currency, GBP");
    assertThat(fault("Lot,Title,Opening,Currency\n1,a,5,Pound\n2,a,5,Dollar\n", LIVE))
        .startsWith("D3");
  }

  @Test
  void everyColumnThatIsLeftOutIsNamed() throws BadFile {
    byte[] list = "Bidder,,Name,Surname,Approved By\nann,x,Ann,Lee,Jo\n".getBytes(UTF_8);
    assertThat(
            BidderList.read(list, LIVE, hints("skip_unknown=true"))
                .reading()
                .getIgnoredColumnsList())
        .containsExactly("column B", "Surname", "Approved By");
    byte[] file = "Lot,Title,Opening,Preserved,Estimate,LowEst,HighEst,Ends\n1,a,5".getBytes(UTF_8);
    assertThat(Catalogue.read(file, LIVE, hints()).reading().getIgnoredColumnsList())
        .containsExactly("Preserved", "Estimate", "Ends");
  }

  @Test
  void halfOfARangeOrOfTheImagesIsRefused() {
    assertThat(fault("Lot,Title,Opening,Estimate,HighEst\n1,a,5,20,30", LIVE)).startsWith("D1");
    assertThat(fault("Lot,Title,Opening,Image 3\n1,a,5,z", LIVE)).startsWith("D1");
    assertThat(fault("Lot|Title|Opening|Estimate\n1|a|5|£8-12,000", LIVE)).contains("zeros");
  }

  @Test
  void aConsignorIsReadAsAnIdIs() throws BadFile {
    String header = "Lot,Title,Opening,Consignor\n";
    assertThat(lots(header + "1,a,50,'00123\n2,a,50,123.0", LIVE))
        .map(LotSpec::getConsignor)
        .containsExactly("00123", "123");
    assertThat(fault(header + "1,a,50,1.2E+11", LIVE)).contains("changed by the spreadsheet");
    assertThat(faults(() -> bidders("Bidder,Consignor\nann,1-Feb"))).hasSize(1);
  }

  @Test
  void spareSeparatorsAreNoPartOfAnId() throws BadFile {
    assertThat(bidders("Bidder;;\r\nann;;\r\n").items().getFirst().getBidder()).isEqualTo("ann");
    assertThat(faults(() -> bidders("Bidder\nann;;\n"))).hasSize(1);
  }

  @Test
  void anExportOfResultsIsReadAsItWasWritten() throws BadFile {
    String rows = "2 100,'-20% on a vase,5.00,\n'-5,Rug;' +2,5.00,\n";
    assertThat(lots("lot,title,opening,settlement_status\n" + rows, LIVE))
        .map(lot -> lot.getLot() + "/" + lot.getTitle())
        .containsExactly("2 100/-20% on a vase", "-5/Rug; +2");
    assertThat(lots("Lot,Title,Opening\n1,'+' brooch,5", LIVE).getFirst().getTitle())
        .isEqualTo("'+' brooch");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,Vase,1,200", "1,Vase,£12,500\n2,Rug,50\n", "1,Vase,100,000\n2,a,5,6"})
  void anAmountThatMayHaveBeenSplitIsRefused(String rows) {
    assertThat(fault("Lot,Title,Opening,Reserve\n" + rows, LIVE)).contains("the one amount");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,Vase,1,200\n2,Rug,50,", "1,Vase,1.00,200", "1,Vase,50,200"})
  void anOpeningAndAReserveAreNotOneAmount(String rows) throws BadFile {
    assertThat(lots("Lot,Title,Opening,Reserve\n" + rows, LIVE).getFirst().getReserve())
        .isEqualTo(20_000);
  }

  /** Pins a limit: the bytes are also those of an ordinary row. */
  @Test
  @Tag("known-limit")
  void anUnquotedHundredThousandIsStillReadAsTwoAmounts() throws BadFile {
    String file = "Lot,Title,Opening,Reserve\n1,Vase,100,200\n2,Rug,50\n";
    long opening = lots(file, LIVE).getFirst().getOpening();
    assertThatThrownBy(() -> assertThat(opening).isEqualTo(10_020_000))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aFooterThatAddsUpTheOpeningsIsRefusedInAnyLanguage() throws BadFile {
    String rows = "Lot,Title,Opening\n1,Vase,100\n2,Rug,50\n";
    assertThat(fault(rows + "Summe,zwei Lose,150\n", LIVE)).contains("row of totals");
    assertThat(lots(rows + "Extra,Urn,160\n", LIVE)).hasSize(3);
    assertThat(lots(rows + "3,Urn,150\n", LIVE)).hasSize(3);
  }

  @Test
  void aFileThatStopsInAReserveBelowItsOpeningIsRefused() throws BadFile {
    String rows = "Lot,Title,Opening,Reserve\n1,Vase,100,150\n2,Rug,1000,12";
    assertThat(fault(rows, LIVE)).startsWith("D3").contains("cut short");
    assertThat(lots(rows + "\n", LIVE)).hasSize(2);
    assertThat(lots(rows + "00", LIVE)).hasSize(2);
  }

  private static String inJuly(String zone) {
    return "Lot|Title|Opening|Ends At|Time Zone\n1|a|5|2030-07-01 19:00|" + zone;
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/London, Greenwich Mean Time",
    "America/New_York, EST",
    "America/Phoenix, MDT",
    "America/Phoenix, Mountain Daylight Time",
    "Australia/Brisbane, AEDT",
    "America/Mexico_City, US Central",
    "America/Chicago, US Eastern",
    "Europe/Paris, Eastern European Time"
  })
  void aNameOfAnotherSeasonOrZoneIsRefused(String zone, String name) {
    assertThat(fault(inJuly(name), Samples.sale("GBP", SaleTerms.Kind.TIMED, zone)))
        .contains("but would be read in " + zone);
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Paris, Central European Time, 17",
    "Europe/Berlin, Central European Summer Time, 17",
    "Europe/Athens, Eastern European Time, 16",
    "America/New_York, Eastern, 23",
    "America/New_York, Eastern Daylight Time, 23",
    "America/New_York, US Eastern, 23",
    "America/New_York, Eastern Time (US & Canada), 23",
    "Australia/Brisbane, AEST, 09"
  })
  void theZonesOwnNameIsRead(String zone, String name, String hour) throws BadFile {
    assertThat(end(inJuly(name), Samples.sale("GBP", SaleTerms.Kind.TIMED, zone)))
        .isEqualTo("2030-07-01T" + hour + ":00:00Z");
  }

  @Test
  void rowsLostToAQuoteMarkOrACutAreRefused() throws BadFile {
    String header = "Lot,Title,Opening,Reserve\n";
    assertThat(fault(header + "1,\"Big vase,50,\n2,Rug,50,\n3,Rule 12\",50,\n", LIVE))
        .contains("run on into the rows below");
    assertThat(lots(header + "1,\"Vase, blue, old\nwith a lid, chipped\",50,\n", LIVE)).hasSize(1);
    assertThat(fault(header + "1,a,50,60\n2,b,5", LIVE)).startsWith("3: the file stops");
  }
}
