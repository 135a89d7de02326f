package gavel.directory;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.directory.Revocation;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sam has issued Ann's token and Bob's, and a thief has Bob's. */
class RevocationReserveTest {
  private final RevocationReserve reserve = new RevocationReserve();
  private int keys;

  @Test
  void aThiefGainsNoRoomByNewNamesAndTakesNobodysByUsingTheirs() {
    long taken =
        flood(n -> revokes("x" + n, "ann", "sam", "bob"))
            + flood(n -> revokes("new" + n, "new" + n, "sam", "bob"))
            + flood(n -> revokes("x" + n, "sam", "sam", "bob"))
            + flood(n -> revokes("x" + n, "bob", "sam"));

    assertThat(taken).isEqualTo(256);
    assertThat(revokes("bob", "sam")).isTrue();
    assertThat(revokes("bob", "ann", "sam")).isTrue();
    assertThat(revokes("bob", "bob", "sam")).isTrue();
    assertThat(revokes("bob", "deputy", "sam", "bob")).isTrue();
  }

  @Test
  void aTokenThatEndsItselfManyTimesAtOnceLeavesRoom() {
    assertThat(flood(_ -> revokes("bob", "bob", "sam"))).isEqualTo(256);
    assertThat(revokes("ann", "sam")).isTrue();
  }

  @Test
  void aKeyThatIsReusedBeforeItsAnswerTakesRoomOnce() {
    flood(n -> revokesUnder(-n, "x", "bob", "sam") && revokesUnder(-n, "bob", "bob", "sam"));
    assertThat(revokes("bob", "bob", "sam")).isTrue();
  }

  @Test
  void anIdentityProvidersEndlessAdminsShareOneReserve() {
    assertThat(flood(n -> revokes("x", "admin" + n))).isEqualTo(4096);
  }

  @Test
  void aTokenThatCameThroughVeryManyHasNoPart() {
    var issuers = IntStream.range(0, 40).mapToObj(n -> "new" + n).toArray(String[]::new);
    assertThat(revokes("x", "bob", issuers)).isFalse();
  }

  private static long flood(IntPredicate isTaken) {
    return IntStream.range(0, 5_000).filter(isTaken).count();
  }

  private boolean revokes(String staff, String by, String... issuers) {
    return revokesUnder(++keys, staff, by, issuers);
  }

  private boolean revokesUnder(int key, String staff, String by, String... issuers) {
    var asked = Revocation.newBuilder().setStaff(true).setName(staff).setBy(by).setKey("k" + key);
    return reserve.take(asked.build(), List.of(issuers));
  }
}
