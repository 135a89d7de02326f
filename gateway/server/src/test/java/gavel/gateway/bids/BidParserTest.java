package gavel.gateway.bids;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.auction.state.BidRequest;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Lineage;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Mutations;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BidParserTest {
  private static final Caller ANN =
      new Caller("h", "ann", Role.BIDDER, null, Long.MAX_VALUE, Lineage.UNDATED);

  private static final List<String> WORDS =
      List.of(
          ",\"amount\":7",
          ",\"kind\":\"max\"",
          ",\"kind\":null",
          ",\"abandon\":false",
          ",\"edition\":0",
          ",\"max_total\":0",
          ",\"made_at\":0",
          ",\"made_ago\":1",
          "s".repeat(127),
          "k".repeat(253),
          "1.0",
          "1e3");

  private final BidParser plain = new BidParser();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'bid','sale':'s','lot':'.1','key':'k-1','amount':100}",
        "{'type':'bid','sale':'s','lot':'1','key':'k','amount':9007199254740991,'kind':'exact',"
            + "'edition':3,'max_total':10,'made_at':1900000000000}",
        "{'amount': 5, 'abandon': true, 'key': 'k', 'lot': 'a b', 'sale': 's', 'type': 'bid'}"
      })
  void itReadsWhatTheGeneralParserWouldOrGivesUp(String usual) {
    var random = new Random(1);
    int read = 0;
    for (int i = 0; i < 100_000; i++) {
      byte[] json = Mutations.of(usual.replace('\'', '"'), WORDS, random);
      BidRequest bid = plain.plainMessage(json, json.length);
      if (bid != null) {
        read++;
        assertThat(Mutations.said(bid))
            .as(() -> new String(json, ISO_8859_1))
            .isEqualTo(Mutations.said(general(json)));
        assertThat(bid.key).isEqualTo(bid.key.trim());
      }
    }
    // A quarter are left as they were.
    assertThat(read).isBetween(26_000, 60_000);
  }

  private static BidRequest general(byte[] json) {
    Fields message = BidParser.checkMessage(Fields.parse(json));
    assertThat(message.text("type", 32)).isEqualTo("bid");
    return BidParser.message(ANN, message);
  }
}
