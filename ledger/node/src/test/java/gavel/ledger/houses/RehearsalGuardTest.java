package gavel.ledger.houses;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.HouseCalls;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.HouseCaller;
import gavel.protocol.directory.Policy;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RehearsalGuardTest {
  private final Policy.Builder policy = Policy.newBuilder().setClusterId("first");
  private int calls;

  @Test
  void aRestoreCallsOnlyWithTheSecretThatWasLastInUse() {
    assertThat(callsWith("", "old")).isTrue();
    assertThat(callsWith("", "new")).isTrue();
    policy.setClusterId("restored");
    assertThat(callsWith("", "old")).isFalse();
    assertThat(callsWith("", "newer", "new")).isTrue();
    assertThat(callsWith("", "newest")).isTrue();
  }

  @Test
  void anOperatorsWordLastsButDoesNotPassToACopy() {
    assertThat(callsWith("", "lost")).isTrue();
    policy.setClusterId("restored");
    assertThat(callsWith("restored", "new")).isTrue();
    assertThat(callsWith("", "new")).isTrue();
    policy.setClusterId("rehearsal");
    assertThat(callsWith("restored", "spare")).isFalse();
    policy.setClusterId("a copy of the rehearsal");
    assertThat(callsWith("restored", "spare")).isFalse();
  }

  @Test
  void aBackupsCopyCallsOnlyOnItsOperatorsWordEvenWithTheSameSecret() {
    assertThat(callsWith("", "same")).isTrue();
    Fact backedUp = Fact.newBuilder().setPolicy(policy).build();

    policy.clear().mergeFrom(RehearsalGuard.ofACopy(backedUp).getPolicy()).setClusterId("copy");
    assertThat(callsWith("", "same")).isFalse();
    assertThat(callsWith("copy", "same")).isTrue();
    policy
        .clear()
        .mergeFrom(RehearsalGuard.callingAs("real", backedUp).getPolicy())
        .setClusterId("real");
    assertThat(callsWith("", "another")).isTrue();
  }

  /** Runs the directory's owner with these credentials. */
  private boolean callsWith(String named, String... fingerprints) {
    var credentials = new HouseCalls.Credentials(List.of(fingerprints), named);
    var guard = new RehearsalGuard(new Counted(credentials), policy::build);
    HouseCaller caller = guard.unrecorded();
    if (caller != null) {
      policy.setHouseCaller(caller);
    }
    assertThat(guard.unrecorded()).isNull();
    calls = 0;
    var target = new HouseCalls.Target("", List.of());
    guard.accounts("north", target).deliver(1, 1, 0, ByteString.EMPTY, _ -> {});
    guard.webhook("north", "crm", target).post(FeedEvent.getDefaultInstance(), 0, _ -> {});
    assertThat(calls).isIn(0, 2);
    return calls > 0;
  }

  private final class Counted implements HouseCalls {
    private final Credentials credentials;

    Counted(Credentials credentials) {
      this.credentials = credentials;
    }

    @Override
    public Credentials credentials() {
      return credentials;
    }

    @Override
    public String idOf(FeedEvent event) {
      return "";
    }

    @Override
    public @Nullable String refusal(String url) {
      return null;
    }

    @Override
    public SettlementSink accounts(String house, Target target) {
      return (_, _, _, _, _) -> calls++;
    }

    @Override
    public EventSink webhook(String house, String id, Target target) {
      return (_, _, _) -> calls++;
    }
  }
}
