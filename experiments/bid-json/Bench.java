import com.google.protobuf.ByteString;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.json.Bids;
import gavel.gateway.json.Fields;
import gavel.gateway.json.Times;
import gavel.protocol.auction.Receipt;
import gavel.protocol.auction.Result;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** What each step of a bid costs a gateway, beside the alternative that was weighed against it. */
public final class Bench {
  static final long NOW = 1_900_000_000_000L;
  static final int DAY = 86_400_000;
  static int sink;

  public static void main(String[] args) {
    var tokens = new Tokens(List.of("a secret of more than thirty-two bytes"));
    String[] issued =
        IntStream.range(0, 700_000)
            .mapToObj(i -> tokens.issue("h", "b" + i, Role.BIDDER, Duration.ofHours(1)))
            .toArray(String[]::new);
    time("token, first sight", i -> tokens.verify(issued[i]).name().length());
    // A copy of the bytes, as a header would be, so that the hash is worked out each time.
    time("token, remembered", i -> tokens.verify(new String(issued[0].toCharArray())).name().length());

    Caller caller = tokens.verify(issued[0]);
    byte[] bid =
        "{\"type\":\"bid\",\"sale\":\"evening\",\"lot\":\"27A\",\"key\":\"b17-1234\",\"amount\":125000}"
            .getBytes(StandardCharsets.UTF_8);
    time("bid to command, all checks", _ -> command(caller, bid).size());
    time("  of which the tree", _ -> Fields.parse(bid).has("key") ? 1 : 0);
    var factory = JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();
    time("  tokens alone, no tree", _ -> scan(factory, bid));

    ByteString result =
        Result.newBuilder()
            .setReceipt(
                Receipt.newBuilder()
                    .setReceipt("evening-17-1234")
                    .setSale("evening")
                    .setLot("27A")
                    .setKey("b17-1234")
                    .setAmount(125_000)
                    .setPrice(125_000)
                    .setVersion(1234)
                    .setEndsAt(NOW)
                    .setAt(NOW))
            .build()
            .toByteString();
    time("result to receipt", _ -> Bids.answer(Bids.result(result)).message("", "", "").length);
    time("  one time, DateTimeFormatter", i -> Times.format(NOW + i).length());
    time("  one time, by hand", i -> format(NOW + i).length());
  }

  static ByteString command(Caller caller, byte[] json) {
    Fields bid = Fields.parse(json).only("type", "sale", "lot", "key", "amount", "kind");
    return Bids.command(caller, bid.id("sale"), bid.id("lot"), bid.text("key", 255), bid)
        .toByteString();
  }

  static String format(long unixMillis) {
    var text = new StringBuilder(24).append(LocalDate.ofEpochDay(Math.floorDiv(unixMillis, DAY)));
    int ofDay = Math.floorMod(unixMillis, DAY);
    twoDigits(text.append('T'), ofDay / 3_600_000);
    twoDigits(text.append(':'), ofDay / 60_000 % 60);
    twoDigits(text.append(':'), ofDay / 1000 % 60);
    twoDigits(text.append('.').append(ofDay / 100 % 10), ofDay % 100);
    return text.append('Z').toString();
  }

  static void twoDigits(StringBuilder text, int value) {
    text.append((char) ('0' + value / 10)).append((char) ('0' + value % 10));
  }

  static int scan(JsonFactory factory, byte[] json) {
    int length = 0;
    try (JsonParser in = factory.createParser(ObjectReadContext.empty(), json)) {
      in.nextToken();
      while (in.nextName() != null) {
        length += in.nextToken().isNumeric() ? in.getIntValue() : in.getString().length();
      }
    }
    return length;
  }

  /** Seven rounds in this thread's CPU time; the first two are warm-up. */
  static void time(String name, IntUnaryOperator step) {
    var threads = ManagementFactory.getThreadMXBean();
    long[] nanos = new long[7];
    for (int round = 0; round < nanos.length; round++) {
      long start = threads.getCurrentThreadCpuTime();
      for (int i = 0; i < 100_000; i++) {
        sink += step.applyAsInt(round * 100_000 + i);
      }
      nanos[round] = (threads.getCurrentThreadCpuTime() - start) / 100_000;
    }
    Arrays.sort(nanos, 2, 7);
    System.out.printf("%-32s %6d ns (%d-%d)%n", name, nanos[4], nanos[2], nanos[6]);
  }
}
