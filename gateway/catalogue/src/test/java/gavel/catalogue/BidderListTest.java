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
  void aBidderWhomAnotherColumnBarsIsNotApproved() {
    String file = "Bidder,Status,Blocked\na,approved,no\nb,approved,yes\nc,declined,yes\nd,,yes\n";
    assertThat(Samples.faults(() -> read(file)))
        .map(fault -> fault.substring(0, 2))
        .containsExactly("C3", "C5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"is_blocked", "IsBlocked", "Blacklisted", "Barred", "Banned from bidding"})
  void aBarCountsHoweverItIsSpeltAndWithoutAStatus(String heading) {
    assertThat(faults(() -> read("Bidder,Status," + heading + "\na,approved,yes\n"))).hasSize(1);
    assertThat(faults(() -> read("Bidder," + heading + "\na,yes\n"))).hasSize(1);
    assertThat(faults(() -> read("Bidder," + heading + "\na,1\n"))).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x",
        "✓",
        "ja",
        "blocked",
        "2030-07-01",
        "Did not pay for two lots of the spring sale"
      })
  void anyMarkMayBeABar(String mark) throws BadFile {
    assertThat(faults(() -> read("Bidder,Status,Blocked\na,approved," + mark + "\n")))
        .singleElement()
        .asString()
        .startsWith("C2");
    assertThat(faults(() -> read("Bidder,Blocked\na," + mark + "\n"))).hasSize(1);
    assertThat(read("Bidder,Status,Blocked\na,declined," + mark + "\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "No", "n", "FALSE", "0", "-", "N/A", "none", "f", "0.00", "NA", "Not blocked"})
  void aNoIsNoBar(String mark) throws BadFile {
    assertThat(read("Bidder,Status,Blocked\na,approved," + mark + "\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Not Approved",
        "Blocked",
        "Declined",
        "Block",
        "Not Yet Approved",
        "Awaiting Approval"
      })
  void aBarIsNotOfferedTheNameStatus(String heading) {
    assertThat(faults(() -> read("Bidder," + heading + "\nsam,Yes\nann,No\n")))
        .singleElement()
        .asString()
        .contains("write approved or declined");
  }

  /** Expected to fail: that advice would approve sam. This pins it. */
  @Test
  void aBarWithStatusInItsHeadingIsStillOfferedThatName() {
    assertThat(faults(() -> read("Bidder,Blocked Status\nsam,Yes\nann,No\n")))
        .anyMatch(fault -> fault.contains("call it just that"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Declined Marketing", "Email Blocked", "sms_blocked"})
  void aColumnAboutMessagesBarsNobody(String heading) throws BadFile {
    assertThat(read("Bidder,Status," + heading + "\na,approved,yes\n")).hasSize(1);
    assertThat(read("Bidder," + heading + "\na,yes\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Rejected",
        "Denied",
        "Refused",
        "Not Approved",
        "not_approved",
        "Unapproved",
        "Ban",
        "Do Not Bid"
      })
  void otherWordsForABarCountToo(String heading) throws BadFile {
    assertThat(faults(() -> read("Bidder,Status," + heading + "\na,approved,yes\n"))).hasSize(1);
    assertThat(faults(() -> read("Bidder," + heading + "\na,x\n"))).hasSize(1);
    assertThat(read("Bidder,Status," + heading + "\na,approved,no\nb,declined,yes\n")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Bank", "IBAN", "Price Band", "Approved By", "Email Rejected"})
  void aHeadingThatOnlyResemblesABarIsNone(String heading) throws BadFile {
    assertThat(read("Bidder,Status," + heading + "\na,approved,x\n")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Unblocked", "Not Banned"})
  void theOppositeOfABarIsNone(String heading) throws BadFile {
    assertThat(read("Bidder,Status," + heading + "\na,approved,yes\n")).hasSize(1);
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
