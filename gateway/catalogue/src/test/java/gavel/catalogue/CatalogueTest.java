package gavel.catalogue;

import static gavel.catalogue.Samples.LIVE;
import static gavel.catalogue.Samples.faults;
import static gavel.catalogue.Samples.hints;
import static gavel.catalogue.Samples.lots;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import gavel.protocol.auction.LotSpec;
import gavel.protocol.auction.Refusal;
import java.nio.charset.Charset;
import java.text.Normalizer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogueTest {
  private static final String CLEAN =
      """
      LotNum,Title,Description,LowEst,HighEst,StartPrice,Reserve Price,ImageFile.1,ImageFile.2
      27A,Sèvres vase,"Artist’s proof, 12"" high",£800,"£1,200",£400,£750,a.jpg,b.jpg
      007,Oak coffer,,100,150,50.50,,,
      """;
  private static final List<LotSpec> LOTS =
      List.of(
          LotSpec.newBuilder()
              .setLot("27A")
              .setTitle("Sèvres vase")
              .setDescription("Artist’s proof, 12\" high")
              .setLowEstimate(80_000)
              .setHighEstimate(120_000)
              .setOpening(40_000)
              .setReserve(75_000)
              .addAllImages(List.of("a.jpg", "b.jpg"))
              .build(),
          LotSpec.newBuilder()
              .setLot("007")
              .setTitle("Oak coffer")
              .setLowEstimate(10_000)
              .setHighEstimate(15_000)
              .setOpening(5_050)
              .build());

  @ParameterizedTest
  @ValueSource(strings = {"Vendor Code", "Vendor No", "Consignor No", "Consignor ID", "Seller ID"})
  void aSellersCodeIsTheConsignorAndBesideANameOneMustBeSkipped(String heading) throws BadFile {
    byte[] alone = ("Lot,Title,Opening," + heading + "\n1,Vase,10,V7\n").getBytes(UTF_8);
    var listing = Catalogue.read(alone, LIVE, hints());
    assertThat(listing.items().getFirst().getConsignor()).isEqualTo("V7");
    assertThat(listing.command().getPutLots().getFile().getAbsentList())
        .doesNotContain(LotSpec.CONSIGNOR_FIELD_NUMBER);

    byte[] both = ("Lot,Title,Opening," + heading + ",Vendor\n1,Vase,10,V7,sam\n").getBytes(UTF_8);
    assertThat(faults(() -> Catalogue.read(both, LIVE, hints("skip_unknown=true"))))
        .containsExactly(
            "D1: \"" + heading + "\" means the same as the column \"Vendor\"; skip one");
    listing = Catalogue.read(both, LIVE, hints("skip=Vendor"));
    assertThat(listing.items().getFirst().getConsignor()).isEqualTo("V7");
    assertThat(listing.reading().getIgnoredColumnsList()).containsExactly("Vendor");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total lots",
        "TOTAL LOTS: 1",
        "Grand total (GBP)",
        "Day 1 subtotal",
        "No. of lots"
      })
  void aRowOfTotalsIsNoLot(String label) {
    byte[] file = ("Lot,Title,Opening\n1,Vase,50\n" + label + ",1,50\n").getBytes(UTF_8);
    assertThat(faults(() -> Catalogue.read(file, LIVE, hints())))
        .containsExactly("A3: \"" + label + "\" is not an id; delete any row of totals or notes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TOTAL-1", "Total1", "Lot 1", "Teetotal 2"})
  void anIdMayResembleATotal(String id) throws BadFile {
    byte[] file = ("Lot,Title,Opening\n" + id + ",Total lots,50\n").getBytes(UTF_8);
    assertThat(Catalogue.read(file, LIVE, hints()).items().getFirst().getLot()).isEqualTo(id);
  }

  static Stream<Arguments> spellings() {
    String header = CLEAN.lines().findFirst().orElseThrow();
    return Stream.of(
        argumentSet("clean", CLEAN),
        argumentSet("tabs", separatedBy("\t")),
        argumentSet("semicolons", separatedBy(";").replace("50.50", "50,50").replace("1,2", "1.2")),
        argumentSet("bars", separatedBy("|")),
        argumentSet("spaces after commas", separatedBy(", ")),
        argumentSet("Excel's separator line", "sep=;\n" + separatedBy(";")),
        argumentSet("Windows line ends", CLEAN.replace("\n", "\r\n")),
        argumentSet("old Mac line ends", CLEAN.replace('\n', '\r')),
        argumentSet("a title above", "Spring Sale; lots,,\nTitle\n\n" + CLEAN),
        argumentSet("empty rows", CLEAN.replace("\n", "\n\n,,,,\n")),
        argumentSet("trailing separators", CLEAN.replace("\n", ",,\n")),
        argumentSet(
            "separators after all but the header",
            CLEAN.replace("\n", ",\n").replace(header + ",", header).replace(",100,", ",100.0,")),
        argumentSet("a Mac's accents", Normalizer.normalize(CLEAN, Normalizer.Form.NFD)),
        argumentSet("no-break spaces", CLEAN.replace(' ', '\u00A0')),
        argumentSet("wide digits", CLEAN.replace('7', '７')),
        argumentSet("short rows", CLEAN.replace(",,,\n", "\n")),
        argumentSet("a repeated header", CLEAN.replace("007", header + "\n007")),
        argumentSet("zeros guarded from Excel", CLEAN.replace("007", "=\"007\"")),
        argumentSet("zeros after an apostrophe", CLEAN.replace("007", "'007")),
        argumentSet("no reserve in words", CLEAN.replace("50.50,", "50.50,No reserve")),
        argumentSet(
            "other headings",
            CLEAN.replace(
                header,
                "LOT #,lead, description ,Est. Min,est_max,Starting Bid (£),reserve_gbp,Photo,Photo")));
  }

  private static String separatedBy(String separator) {
    return CLEAN.replaceAll(",(?! 12|200)", separator);
  }

  @ParameterizedTest
  @MethodSource
  void spellings(String file) throws BadFile {
    assertThat(lots(file, LIVE)).isEqualTo(LOTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-8", "UTF-16", "x-UTF-16LE-BOM"})
  void encodings(String encoding) throws BadFile {
    byte[] file = CLEAN.getBytes(Charset.forName(encoding));
    assertThat(Catalogue.read(file, LIVE, hints()).items()).isEqualTo(LOTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-8"})
  void oneOddCharacterIsReadRightWhereverItIs(String encoding) throws BadFile {
    for (String title : List.of("Sèvres", "Artist’s proof", "500 €", "Fabergé")) {
      for (int before : List.of(0, 20, 2_000)) {
        var file = new StringBuilder("Lot,Opening,Title\n");
        for (int lot = 1; lot <= before; lot++) {
          file.append(lot).append(",5,The case is of oak and there are some marks on the top\n");
        }
        byte[] bytes =
            file.append("0,5,").append(title).toString().getBytes(Charset.forName(encoding));
        assertThat(Catalogue.read(bytes, LIVE, hints()).items().getLast().getTitle())
            .isEqualTo(title);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,Vase,1,200,",
        "1,Vase,12,50,",
        "1,Vase,1,200,\n2,Rug,£2,500,",
        "1,Chair, 1900,50,\n2,Rug,50,"
      })
  void aSeparatorInACellIsRefusedThoughOnlyAnEmptyCellIsPushedOut(String rows) {
    assertThat(faults(() -> lots("Lot,Title,Opening,Reserve\n" + rows, LIVE)))
        .first()
        .asString()
        .startsWith("2: the row has 5 cells and the header 4");
  }

  @Test
  void oneLotWithAndWithoutZerosIsListedTwice() throws BadFile {
    assertThat(faults(() -> lots("Lot,Title,Opening\n007a,a,5\n7A,a,5", LIVE)))
        .containsExactly("A3: \"7A\" is already in row 2");
    assertThat(lots("Lot,Title,Opening\n1.01,a,5\n1.1,a,5\n1.10,a,5", LIVE)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2-Jan", "Jan-45", "01/02/2027", "01. Okt", "3:00 AM"})
  void aLotThatBecameADateOrATimeIsRefused(String lot) {
    assertThat(faults(() -> lots("Lot,Title,Opening\n" + lot + ",a,5", LIVE)))
        .singleElement()
        .asString()
        .contains("was changed by the spreadsheet");
  }

  @Test
  void aSaleStoredWithACurrencyThatIsNoneStillImports() throws BadFile {
    var yen = LIVE.toBuilder().setTerms(LIVE.getTerms().toBuilder().setCurrency("YEN")).build();
    assertThat(lots("Lot,Title,Opening\n1,a,YEN 5", yen).getFirst().getOpening()).isEqualTo(500);
  }

  @Test
  void aByteOrderMarkBeforeAQuotedHeading() throws BadFile {
    assertThat(lots("\uFEFF" + CLEAN.replace("LotNum", "\"LotNum\""), LIVE)).isEqualTo(LOTS);
  }

  @Test
  void aWrongEncodingNamesTheCell() {
    byte[] file = "Lot,Title,Opening\n1,Sèvres,5".getBytes(ISO_8859_1);
    assertThat(faults(() -> Catalogue.read(file, LIVE, hints("encoding=utf-8"))))
        .singleElement()
        .asString()
        .startsWith("B2: \"S\uFFFDvres\" has a character that cannot be read");
  }

  @Test
  void anEncodingThatWasAssumedIsNamed() throws BadFile {
    String text = "Lot,Title,Opening\n1,Ваза,5";
    byte[] file = text.getBytes(Charset.forName("windows-1251"));
    assertThat(Catalogue.read(file, LIVE, hints()).reading().getAssumedEncoding())
        .isEqualTo("windows-1252");
    for (var sure :
        List.of(
            Catalogue.read(file, LIVE, hints("encoding=windows-1251")),
            Catalogue.read(text.getBytes(UTF_8), LIVE, hints()))) {
      assertThat(sure.items().getFirst().getTitle()).isEqualTo("Ваза");
      assertThat(sure.reading().getAssumedEncoding()).isEmpty();
    }
  }

  @Test
  void anIdBeyondAsciiIsNotReadInAnAssumedEncoding() throws BadFile {
    Charset czech = Charset.forName("windows-1250");
    byte[] lots = "Lot,Title,Opening,Vendor\n1č,a,5,V1\n2,č,5,čapek".getBytes(czech);
    assertThat(faults(() -> Catalogue.read(lots, LIVE, hints())))
        .allMatch(fault -> fault.contains("give its encoding"))
        .map(fault -> fault.substring(0, 2))
        .containsExactly("A2", "D3");
    byte[] bidders = "Bidder,Status\nčapek,declined".getBytes(czech);
    assertThat(faults(() -> BidderList.read(bidders, LIVE, hints()))).hasSize(1);
    assertThat(
            BidderList.read(bidders, LIVE, hints("encoding=cp1250")).items().getFirst().getBidder())
        .isEqualTo("čapek");
  }

  @Test
  void listsEveryFaultByItsCell() {
    String file =
        """
        Spring sale

        Lot,Title,LowEst,HighEst,Opening
        1a,"A title
        on two lines",300,200,100
        1A,,,,ten
        1.2E+11,Vase,#REF!,,0
        3,Rug,,,1,200
        """;
    assertThat(faults(() -> lots(file, LIVE)))
        .containsExactly(
            "C4: \"300\" is above the high estimate",
            "A5: \"1A\" is already in row 4",
            "B5: this cell must be filled in",
            "E5: \"ten\" is not an amount such as 1,200.50",
            "A6: \"1.2E+11\" was changed by the spreadsheet; format the column as text and retype it",
            "E6: \"0\" must be more than nothing",
            "C6: \"#REF!\" is a formula without a result",
            "F7: \"200\" is beyond the last heading; a cell with a separator needs quotes");
  }

  @Test
  void refusesHeadersThatCouldMislead() {
    assertThat(faults(() -> lots("Lot,Title,Lead,Seller's reserve\n1,a,b,5", LIVE)))
        .satisfiesExactly(
            fault -> assertThat(fault).startsWith("C1: \"Lead\" means the same as"),
            fault ->
                assertThat(fault).startsWith("D1: \"Seller's reserve\" is not a known heading"),
            fault -> assertThat(fault).startsWith("1: a column must be headed one of [Opening"));
    assertThat(faults(() -> lots("Lot,Title,Opening (USD)\n1,a,5", LIVE)))
        .containsExactly("C1: \"Opening (USD)\" is not in the sale's currency, GBP");
    assertThat(faults(() -> lots("Lot,Title,Opening (euros),Reserve (pence)\n1,a,5", LIVE)))
        .hasSize(2)
        .allMatch(fault -> fault.endsWith("is not in the sale's currency, GBP"));
  }

  @Test
  void refusesAFileCutOffInsideACell() {
    assertThat(faults(() -> lots("Lot,Opening,Title\n1,5,Vase\n2,5,\"Oak", LIVE)))
        .singleElement()
        .asString()
        .startsWith("3: a cell that starts with a quote mark must end with one");
  }

  @Test
  void readsAnEstimateWrittenAsARange() throws BadFile {
    LotSpec lot = lots("Lot,Title,Opening,Estimate\n1,a,5,\"£800 – £1,200\"", LIVE).getFirst();
    assertThat(List.of(lot.getLowEstimate(), lot.getHighEstimate()))
        .containsExactly(80_000L, 120_000L);
  }

  @Test
  void reportsUnknownColumnsAndLocatesALedgersObjection() throws BadFile {
    byte[] file = "Lot,Shelf,Title,StartPrice\n1,x,a,5\n\n2,y,b,5".getBytes(UTF_8);
    Listing<LotSpec> listing = Catalogue.read(file, LIVE, hints("skip=Shelf"));
    var problem =
        Refusal.Problem.newBuilder()
            .setIndex(1)
            .setField("opening")
            .setDetail("it has bids")
            .build();
    assertThat(listing.reading().getIgnoredColumnsList()).containsExactly("Shelf");
    assertThat(listing.locate(problem)).isEqualTo(new Fault(4, "StartPrice", "D4", "it has bids"));
  }

  @Test
  void damagedFilesAreReadOrRefusedButNeverCrash() throws Exception {
    var random = new Random(1);
    byte[] noise = "\",;\t\n\r.-£=#0 :/T".getBytes(ISO_8859_1);
    int refused = 0;
    for (int round = 0; round < 3000; round++) {
      byte[] file = round % 10 == 0 ? WorkbookTest.sample() : CLEAN.getBytes(UTF_8);
      for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
        file[random.nextInt(file.length)] =
            random.nextBoolean() ? noise[random.nextInt(noise.length)] : (byte) random.nextInt();
      }
      refused += faults(() -> Catalogue.read(file, LIVE, hints())).isEmpty() ? 0 : 1;
      faults(() -> Catalogue.read(file, LIVE, hints().unjudged()));
    }
    assertThat(refused).isBetween(1, 2999);
  }
}
