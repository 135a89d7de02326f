package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Pulse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A second process under a live node's name calls a node that shares no shard with it. */
class TwinTest {
  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Scenario.calm(3, 9), new Evidence(world, true));
  private final Machine real = cluster.machines.getLast();
  private final Machine stranger;
  private final long life;

  TwinTest() {
    world.run(20_000);
    stranger =
        cluster.machines.stream()
            .filter(
                machine ->
                    Cluster.replicasOn(machine).stream()
                        .noneMatch(replica -> replica.getVotersList().contains(real.name)))
            .findFirst()
            .orElseThrow();
    life = lifeKnownTo(real);
  }

  @Test
  void oneThatTookNoPartInAnyShardLeavesNoTrace() {
    call(stranger, real.name, 200, laterLife());
    world.run(5000);

    assertThat(lifeKnownTo(real)).isEqualTo(life);
    assertThat(lifeKnownTo(stranger)).isLessThanOrEqualTo(life);
  }

  @Test
  void oneOnAnOldDiskTakesNoPartWhileTheNodeAnswers() {
    surveyFor(4000);
    world.run(5000);

    assertThat(lifeKnownTo(real)).isEqualTo(life);
    assertThat(lifeKnownTo(stranger)).isLessThanOrEqualTo(life);
  }

  @Test
  void theNodeHearsAtOnceOfOneThatDidAndNotAtSomeLaterFault() {
    List<SimNetwork.Cut> cuts = Disaster.isolate(cluster, real);
    surveyFor(1500);
    cuts.forEach(cluster.network::mend);
    world.run(5000);

    assertThat(lifeKnownTo(real)).isGreaterThanOrEqualTo(lifeKnownTo(stranger)).isGreaterThan(life);
    assertThat(cluster.unrest()).isNull();
  }

  /** A snapshot with its memory has the same life, and may not yet have read that it is old. */
  @Test
  void oneThatHasSyncedLessThanItOnceSaidIsNotHeard() {
    real.stop(true);
    world.run(2000);
    Pulse.Builder pulse = Pulse.newBuilder().putLives(real.name, life + 1);

    assertThat(answersASurvey(pulse.setProgress(1_000_000))).isTrue();
    assertThat(answersASurvey(pulse.setProgress(999_999))).isFalse();
    assertThat(answersASurvey(pulse.putLives(real.name, life + 2))).isTrue();
  }

  private boolean answersASurvey(Pulse.Builder pulse) {
    return call(stranger, real.name, 2000, Message.newBuilder().setPulse(pulse).build(), survey())
        .stream()
        .anyMatch(message -> message.getReplication().getRaft().hasSurveyReply());
  }

  /** As a replica on an old disk does, which still names the stranger as a member. */
  private void surveyFor(int millis) {
    call(stranger, real.name, millis, laterLife(), survey());
  }

  private static Message survey() {
    var survey = Message.newBuilder();
    survey.getReplicationBuilder().setShard(0).getRaftBuilder().getSurveyBuilder().setRound(1);
    return survey.build();
  }

  private Message laterLife() {
    return Message.newBuilder().setPulse(Pulse.newBuilder().putLives(real.name, life + 1)).build();
  }

  /** A link's first message gives the life of both its ends. */
  private long lifeKnownTo(Machine machine) {
    String caller = machine.equals(real) ? "someone" : real.name;
    return call(machine, caller, 200).getFirst().getPulse().getLivesOrThrow(real.name);
  }

  /** Repeats the messages for that long. */
  private List<Message> call(Machine machine, String name, int millis, Message... messages) {
    var process = new SimProcess(world, cluster.network, "elsewhere", Link.Role.LEDGER, () -> 0);
    process.claimedName = name;
    process.cluster.set(machine.affiliation());
    List<Message> heard = new ArrayList<>();
    process.dial(
        machine.name,
        new Link.Listener() {
          @Override
          public void opened(Link link) {
            for (int after = 0; after < millis; after += 50) {
              process.schedule(after * World.MILLI, () -> List.of(messages).forEach(link::send));
            }
          }

          @Override
          public void received(Link link, Message message) {
            heard.add(message);
          }

          @Override
          public void closed(Link link) {}
        });
    world.run(millis);
    process.kill(true);
    return heard;
  }
}
