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

  private void restore(String as, String caller) {
    Fact saved = Fact.newBuilder().setPolicy(policy).build();
    policy.clear().mergeFrom(RehearsalGuard.callingAs(caller, saved).getPolicy()).setClusterId(as);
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
