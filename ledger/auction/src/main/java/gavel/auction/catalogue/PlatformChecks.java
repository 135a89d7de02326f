package gavel.auction.catalogue;

import com.google.protobuf.ByteString;
import gavel.auction.state.Code;
import gavel.auction.state.Keys;
import gavel.auction.state.Platforms;
import gavel.auction.state.Problems;
import gavel.auction.state.Records;
import gavel.auction.state.Sale;
import gavel.auction.state.SizeLimits;
import gavel.protocol.auction.Charge;
import gavel.protocol.auction.OtherPlatform;
import gavel.protocol.auction.SaleTerms;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks the platforms in a sale's terms. */
final class PlatformChecks {
  private static final int MAX_PLATFORMS = 10;

  /** Leaves room above every range for the paddles that are numbered automatically. */
  private static final int MAX_PADDLE = 99_999_999;

  private PlatformChecks() {}

  static void check(SaleTerms terms, Problems problems) {
    problems.require(
        terms.getPlatformsCount() <= MAX_PLATFORMS, "platforms", "may list " + MAX_PLATFORMS);
    Set<String> codes = new HashSet<>();
    int last = 0;
    for (OtherPlatform each :
        terms.getPlatformsList().stream()
            .sorted(Comparator.comparingInt(OtherPlatform::getFirstPaddle))
            .toList()) {
      ChargeChecks.checkCode("platforms.code", each.getCode(), problems);
      problems.require(codes.add(each.getCode()), "platforms.code", "is listed twice");
      ChargeChecks.checkTitle("platforms.title", each.getTitle(), problems);
      problems.within("platforms.first_paddle", each.getFirstPaddle(), 1, MAX_PADDLE);
      problems.within(
          "platforms.last_paddle", each.getLastPaddle(), each.getFirstPaddle(), MAX_PADDLE);
      problems.require(
          last == 0 || each.getFirstPaddle() > last,
          "platforms.first_paddle",
          "is in another platform's range");
      last = each.getLastPaddle();
    }
    for (Charge charge : terms.getChargesList()) {
      problems.require(
          ChargeChecks.namesOnce(charge.getPlatformsList(), codes),
          "charges.platforms",
          "may name each of the sale's platforms once");
    }
  }

  /** No paddle that somebody holds may change sides. It reads a row for each edge of a range. */
  static void checkKept(Records records, Sale sale, SaleTerms terms, Problems problems) {
    SaleTerms present = sale.terms();
    if (sale.state.getHasBids()
        && present.getPlatformsList().stream()
            .anyMatch(it -> Platforms.named(terms, it.getCode()) == null)) {
      problems.conflict(
          Code.TERMS_FIXED,
          "platforms",
          "cannot be removed once the sale has a bid; revoke the key instead");
      return;
    }
    int[] edges =
        Stream.concat(present.getPlatformsList().stream(), terms.getPlatformsList().stream())
            .flatMapToInt(it -> IntStream.of(it.getFirstPaddle(), it.getLastPaddle() + 1))
            .sorted()
            .distinct()
            .toArray();
    Keys paddles = Keys.paddles(sale.id);
    for (int i = 1; i < edges.length; i++) {
      if (!owner(present, edges[i - 1]).equals(owner(terms, edges[i - 1]))) {
        var held =
            records.first(
                paddles, ByteString.copyFrom(Keys.paddles(sale.id).number(edges[i - 1]).bytes()));
        if (held != null && paddles.numberIn(held.getKey()) < edges[i]) {
          problems.conflict(
              Code.PADDLE_TAKEN,
              "platforms",
              "cannot gain or lose paddle %s, which belongs to %s"
                  .formatted(
                      paddles.numberIn(held.getKey()),
                      SizeLimits.quote(Records.id(held.getValue()))));
        }
      }
    }
  }

  private static String owner(SaleTerms terms, int paddle) {
    OtherPlatform platform = Platforms.ofPaddle(terms, paddle);
    return platform == null ? "" : platform.getCode();
  }
}
