package gavel.catalogue;

import static gavel.catalogue.Samples.faults;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.RegistrationStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BidderListTest {
  private static List<BidderSpec> read(String file) throws BadFile {
    return BidderList.read(file.getBytes(UTF_8), Samples.LIVE, Samples.hints()).items();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"N/A", "-", "--", "–", "None", "NULL", "n.a.", "Nil", "Not applicable", "?"})
  void aPlaceholderNamesNoConsignor(String mark) throws BadFile {
    assertThat(read("Bidder,Consignor\na," + mark + "\nb,V12\n"))
        .map(BidderSpec::hasConsignor)
        .containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Yes", "no", "Y", "N", "TRUE", "false", "0", "0.00", "NA", "x"})
  void aConsignorThatMayBeAYesOrNoIsRefused(String mark) {
    assertThat(faults(() -> read("Bidder,Consignor\na," + mark + "\n")))
        .singleElement()
        .asString()
        .startsWith("B2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TBC", "t.b.a.", "tbd", "To be confirmed", "Unknown", "(TBC)", "TBC?"})
  void aSellerWhoIsYetToBeNamedIsRefusedHereAndInACatalogue(String mark) {
    byte[] lots = ("Lot,Title,Opening,Consignor\n1,a,5," + mark + "\n").getBytes(UTF_8);
    assertThat(faults(() -> Catalogue.read(lots, Samples.LIVE, Samples.hints())))
        .singleElement()
        .asString()
        .contains("D2", "names no seller");
    assertThat(faults(() -> read("Bidder,Consignor\na," + mark + "\n")))
        .singleElement()
        .asString()
        .contains("B2", "names no seller");
  }

  @Test
  void anApostropheKeepsSuchACode() throws BadFile {
    assertThat(read("Bidder,Consignor\na,'TBC\nb,V12\n"))
        .map(BidderSpec::getConsignor)
        .containsExactly("TBC", "V12");
  }

  @Test
  void readsEveryColumn() throws BadFile {
    String file =
        """
        Client No.;First name;Surname;E-mail;Paddle #;Approved?;Credit limit (£)
        c1;"Ann\nMay";Lee;ann@example.com;012;Yes;1.500,00
        c2;;Roe;;;pending;unlimited
        """;
    assertThat(read(file))
        .containsExactly(
            BidderSpec.newBuilder()
                .setBidder("c1")
                .setName("Ann May Lee")
                .setEmail("ann@example.com")
                .setPaddle(12)
                .setStatus(RegistrationStatus.APPROVED)
                .setLimit(150_000)
                .build(),
            BidderSpec.newBuilder()
                .setBidder("c2")
                .setName("Roe")
                .setStatus(RegistrationStatus.PENDING)
                .setClearLimit(true)
                .build());
  }

  @Test
  void aMissingOptionalColumnSetsNothing() throws BadFile {
    assertThat(read("Bidder\nann\n"))
        .containsExactly(BidderSpec.newBuilder().setBidder("ann").build());
  }

  @Test
  void aLimitOfNothingIsALimit() throws BadFile {
    assertThat(read("Bidder,Limit\nann,0").getFirst().hasLimit()).isTrue();
  }

  @Test
  void aNumberFormatDoesNotChangeAnIdOrAPaddle() throws BadFile {
    assertThat(read("Bidder;Paddle\n12.0;1,003"))
        .containsExactly(BidderSpec.newBuilder().setBidder("12").setPaddle(1003).build());
  }

  @Test
  void oneNumberWithAndWithoutZerosIsListedTwice() {
    assertThat(faults(() -> read("Bidder\n007\n7\nb07\nb7")))
        .containsExactly("A3: \"7\" is already in row 2");
  }

  @Test
  void aCountOfBiddersIsNoBidderButAFirmCalledTotalIs() throws BadFile {
    assertThat(faults(() -> read("Bidder,Limit\nann,5\nTotal bidders,1")))
        .containsExactly("A3: \"Total bidders\" is not an id; delete any row of totals or notes");
    assertThat(read("Bidder,Limit\nTotal Antiques,5")).hasSize(1);
  }

  @Test
  void aRowOfTotalsIsNoBidder() {
    assertThat(faults(() -> read("Bidder,Limit\nann,5\nTotal,5")))
        .containsExactly("A3: \"Total\" is not an id; delete any row of totals or notes");
  }

  @Test
  void listsEveryFault() {
    assertThat(faults(() -> read("Bidder,Paddle,Status\nann,1,maybe\nann,1,\nbob,1.5,")))
        .containsExactly(
            "C2: \"maybe\" is not approved, pending or declined",
            "A3: \"ann\" is already in row 2",
            "B3: \"1\" is already in row 2",
            "B4: \"1.5\" is not a paddle number from 1 to 999999999");
  }
}
