package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.ports.Link;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.PeerHeartbeat;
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
  private final long generation;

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
    generation = generationKnownTo(real);
  }

  @Test
  void oneThatTookNoPartInAnyShardLeavesNoTrace() {
    call(stranger, real.name, 200, laterGeneration());
    world.run(5000);

    assertThat(generationKnownTo(real)).isEqualTo(generation);
    assertThat(generationKnownTo(stranger)).isLessThanOrEqualTo(generation);
  }

  @Test
  void oneOnAnOldDiskTakesNoPartWhileTheNodeAnswers() {
    surveyFor(4000);
    world.run(5000);

    assertThat(generationKnownTo(real)).isEqualTo(generation);
    assertThat(generationKnownTo(stranger)).isLessThanOrEqualTo(generation);
  }

  @Test
  void theNodeHearsAtOnceOfOneThatDidAndNotAtSomeLaterFault() {
    List<SimNetwork.Cut> cuts = Disaster.isolate(cluster, real);
    surveyFor(1500);
    cuts.forEach(cluster.network::mend);
    world.run(5000);

    assertThat(generationKnownTo(real))
        .isGreaterThanOrEqualTo(generationKnownTo(stranger))
        .isGreaterThan(generation);
    assertThat(cluster.unrest()).isNull();
  }

  /**
   * A snapshot with its memory has the same generation, and may not yet have read that it is old.
   */
  @Test
  void oneThatHasSyncedLessThanItOnceSaidIsNotHeard() {
    real.stop(true);
    world.run(2000);
    PeerHeartbeat.Builder heartbeat =
        PeerHeartbeat.newBuilder().putGenerations(real.name, generation + 1);

    assertThat(answersASurvey(heartbeat.setProgress(1_000_000))).isTrue();
    assertThat(answersASurvey(heartbeat.setProgress(999_999))).isFalse();
    assertThat(answersASurvey(heartbeat.putGenerations(real.name, generation + 2))).isTrue();
  }

  private boolean answersASurvey(PeerHeartbeat.Builder heartbeat) {
    return call(
            stranger,
            real.name,
            2000,
            Message.newBuilder().setPeerHeartbeat(heartbeat).build(),
            survey())
        .stream()
        .anyMatch(message -> message.getReplication().getRaft().hasSurveyReply());
  }

  /** As a replica on an old disk does, which still names the stranger as a member. */
  private void surveyFor(int millis) {
    call(stranger, real.name, millis, laterGeneration(), survey());
  }

  private static Message survey() {
    var survey = Message.newBuilder();
    survey.getReplicationBuilder().setShard(0).getRaftBuilder().getSurveyBuilder().setRound(1);
    return survey.build();
  }

  private Message laterGeneration() {
    return Message.newBuilder()
        .setPeerHeartbeat(PeerHeartbeat.newBuilder().putGenerations(real.name, generation + 1))
        .build();
  }

  /** A link's first message gives the generation of both its ends. */
  private long generationKnownTo(Machine machine) {
    String caller = machine.equals(real) ? "someone" : real.name;
    return call(machine, caller, 200)
        .getFirst()
        .getPeerHeartbeat()
        .getGenerationsOrThrow(real.name);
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
