package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.catalogue.ImportSteps;
import gavel.protocol.auction.BidKind;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.PutBidders;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the routes ask about a file, and what they answer when it is sent again. */
class ImportFileApiTest extends ApiFixture {
  private static final String ON_STOP = "Bidder,On Stop\nsam,yes\n";

  /** What 0.4.0 answered to that file. */
  private static final String OLD_ANSWER =
      "{'rows':1,'created':1,'updated':0,'unchanged':0,'dry_run':false,'approved':1,'ignored_columns':['On Stop']}"
          .replace('\'', '"');

  @BeforeEach
  void createSale() {
    put(SALE, admin, "{'title':'T','currency':'GBP','kind':'live'}").is(201);
  }

  private Reply keyed(String query, String file) {
    return send("POST", SALE + "/bidders/import" + query, admin, file, "Idempotency-Key", "k");
  }

  /** That file as a reader that left the column out made it. */
  private Command.Builder oldCommand(String bidder) {
    var list = PutBidders.newBuilder().addBidders(BidderSpec.newBuilder().setBidder(bidder));
    return Command.newBuilder()
        .setActor(tokens.verify(admin).actor())
        .setSale("s")
        .setKey("k")
        .setPutBidders(list.setFromFile(true));
  }

  private void log(List<ByteString> steps) {
    for (ByteString step : steps) {
      var outcomes = new ArrayList<Object>();
      gateway.router().command("s", step, outcomes::add);
      ledger.runUntil(() -> !outcomes.isEmpty());
    }
  }

  @Test
  void unknownColumnsAreAskedAboutAndThenReadAsTold() {
    String file = "Lot,Title,Opening,Minimum,Owner,Shelf,Notes\n1,Clock,50,900,V7,A,x\n";
    post(SALE + "/catalogue", admin, file)
        .is(
            422,
            "errors/3/cell=G1",
            "questions/0/name=Minimum",
            "questions/0/example=900",
            "questions/0/choices/3=Reserve");
    get(SALE, admin).is(200, "lots=0");
    String told = SALE + "/catalogue?map=Minimum:Reserve&map=Owner:Consignor&skip=Shelf&skip=Notes";
    post(told + "&dry_run=true", admin, file).is(200, "preview/1/text=\"V7\" sells lot 1");
    post(told, admin, file).is(200, "ignored_columns=[\"Shelf\",\"Notes\"]");
    get(LOT + "/entry", admin).is(200, "reserve=90000");
    keyed("", "Bidder,Vendor Code\nwes,V7\n").is(200);
    bid("wes", "b", "{'amount':5000,'kind':'max'}").is(409, "code=own_lot");
    post(SALE + "/catalogue?map=Minimum", admin, file).is(400);
  }

  @Test
  void aKeyThatKnowsTheFileAsSentIsAnsweredThoughTheFileIsNowRefused() throws Exception {
    byte[] sent = ("v1\0sales\0s\0bidders\0import\0{}\0" + ON_STOP).getBytes(UTF_8);
    var digest = ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(sent));
    log(ImportSteps.of(oldCommand("read otherwise").setAsSent(digest).build()));
    assertThat(keyed("", ON_STOP).text()).isEqualTo(OLD_ANSWER);
    keyed("", ON_STOP + "tom,no\n").is(422, "code=key_reused");
  }

  @Test
  void soIsAFileOfBids() throws Exception {
    String file = "Lot,Bidder #,Amount\n1,7,200\n";
    String path = SALE + "/bids/import";
    post(SALE + "/catalogue", admin, "Lot,Title,Opening\n1,Vase,100").is(200);
    post(SALE + "/bidders/import", admin, "Bidder\n7").is(200);
    send("POST", path, admin, file, "Idempotency-Key", "k").is(422, "code=invalid_file");

    byte[] sent = ("v1\0sales\0s\0bids\0import\0{}\0" + file).getBytes(UTF_8);
    var old = oldCommand("");
    old.setAsSent(ByteString.copyFrom(MessageDigest.getInstance("SHA-256").digest(sent)));
    old.getClientBidsBuilder()
        .addBidsBuilder()
        .setLot("1")
        .setBidder("7")
        .setKind(BidKind.MAX)
        .setAmount(20_000);
    log(List.of(old.build().toByteString()));
    send("POST", path, admin, file, "Idempotency-Key", "k").is(200, "accepted=1");
  }

  @Test
  void soIsOneThatKnowsOnlyItsRowsOnceTheyAreSaved() {
    List<ByteString> steps = ImportSteps.of(oldCommand("sam").build());
    log(steps.subList(0, 2));
    keyed("", ON_STOP).is(503, "code=outcome_unknown");
    log(steps);
    assertThat(keyed("", ON_STOP).text()).isEqualTo(OLD_ANSWER);
  }

  @Test
  void aRefusedFileLeavesItsKeyUnused() {
    keyed("?based_on=0", ON_STOP).is(422, "code=invalid_file");
    keyed("", "nonsense").is(422, "code=invalid_file");
    keyed("?map=On%20Stop:Barred", ON_STOP).is(200, "created=1");
    get(SALE + "/bidders/sam", admin).is(200, "status=declined");
  }

  @Test
  void anAnswerSaysHowTheFirstCopyWasRead() {
    String first = keyed("", "Bidder,Phone\nsam,1\n").is(200).text();
    assertThat(keyed("", "Bidder,Fax\nsam,1\n").text()).isEqualTo(first);
  }
}
