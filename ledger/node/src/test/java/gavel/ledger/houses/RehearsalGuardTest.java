package gavel.ledger.houses;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.ports.HouseCalls;
import gavel.ports.SettlementSink;
import gavel.protocol.auction.FeedEvent;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.HouseCaller;
import gavel.protocol.directory.Policy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RehearsalGuardTest {
  private static final String SPARE = "https://spare.example/charges";
  private static final String REAL = "https://real.example/charges";

  private final Policy.Builder policy = Policy.newBuilder().setClusterId("first");
  private int calls;

  @Test
  void aRestoreCallsOnlyOnItsOperatorsWord() {
    assertThat(callsWith("")).isTrue();
    restore("copy", "");
    assertThat(callsWith("")).isFalse();
    restore("real", "real");
    assertThat(callsWith("")).isTrue();
  }

  @Test
  void aWordToTheLedgersLastsButDoesNotPassToACopy() {
    restore("restored", "");
    assertThat(callsWith("restored")).isTrue();
    assertThat(callsWith("")).isTrue();
    restore("rehearsal", "");
    assertThat(callsWith("restored")).isFalse();
  }

  @Test
  void aRehearsalChargesOnlyASpareOrABundledReceiver() {
    assertThat(charges(REAL, false)).isTrue();
    restore("copy", "");
    assertThat(charges(REAL, false)).isFalse();
    assertThat(charges(REAL, true)).isTrue();
    assertThat(charges(SPARE, false)).isTrue();
    assertThat(callsWith("copy")).isTrue();
    assertThat(charges(REAL, false)).isTrue();
  }

  @Test
  void aClusterThatAnEarlierReleaseRestoredGoesOnChargingItsOwnReceiver() {
    policy.setHouseCaller(HouseCaller.getDefaultInstance());
    assertThat(callsWith("")).isFalse();
    assertThat(charges(REAL, false)).isTrue();
  }

  private boolean charges(String url, boolean bundled) {
    var receiver =
        new SettlementSink() {
          @Override
          public void deliver(
              int shard, long token, long time, ByteString body, Consumer<Outcome> done) {
            done.accept(Outcome.BOOKED);
          }

          @Override
          public boolean isBundled() {
            return bundled;
          }

          @Override
          public String url() {
            return url;
          }
        };
    List<SettlementSink.Outcome> outcomes = new ArrayList<>();
    new RehearsalGuard(new Counted(""), policy::build)
        .guard(receiver)
        .deliver(1, 1, 0, ByteString.EMPTY, outcomes::add);
    return outcomes.getFirst() == SettlementSink.Outcome.BOOKED;
  }

  private void restore(String as, String caller) {
    Fact saved = Fact.newBuilder().setPolicy(policy).build();
    policy
        .clear()
        .mergeFrom(RehearsalGuard.callingAs(caller, SPARE, saved).getPolicy())
        .setClusterId(as);
  }

  /** Runs the directory's owner with this {@code --call-houses}. */
  private boolean callsWith(String named) {
    var guard = new RehearsalGuard(new Counted(named), policy::build);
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
    private final String named;

    Counted(String named) {
      this.named = named;
    }

    @Override
    public String namedCluster() {
      return named;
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
