package gavel.cli.operator;

import gavel.cli.Failure;
import gavel.cli.Poll;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.ReplicaStatus;
import gavel.protocol.directory.Vouch;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "vouch",
    description = {
      "Lets shards that wait for a lost node or disk go on from the disks that are left.",
      "If those disks are older than they look, receipts are lost."
    })
public final class VouchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin Target target;

  @Option(
      names = "--lost",
      required = true,
      paramLabel = "NODE",
      split = ",",
      description =
          "The ledger nodes whose data will never come back. Empty their folders before they run again.")
  List<String> lost = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    try (Ledgers ledgers = target.connect()) {
      Survey survey = ledgers.survey();
      Set<Integer> stuck = stuck(survey);
      if (stuck.isEmpty()) {
        throw new Failure("no shard on the nodes that answer is waiting to be vouched for");
      }
      requireAllAccountedFor(survey, stuck);
      Ask vouch = Ask.newBuilder().setVouch(Vouch.newBuilder().addAllShards(stuck)).build();
      for (NodeStatus status : survey.statuses().values()) {
        Ledgers.accepted(ledgers.ask(status.getNode().getAddress(), vouch).join());
      }
      if (!Poll.until(
          Duration.ofSeconds(30),
          () -> shards(ledgers.survey(), ReplicaStatus::getOwner).containsAll(stuck))) {
        throw new Failure(
            "vouched, but a shard still needs most of its replicas running: start the lost nodes"
                + " under their old names on empty folders, and vouch again");
      }
      out.println("Vouched for shards " + stuck + ". They have owners again.");
      out.println(
          "Empty the data folder of %s before it runs again: its old disk may contradict what these shards decide from now on."
              .formatted(String.join(" and of ", lost)));
      return 0;
    }
  }

  /** Shards with no owner and an unproven replica, of which some node has a history. */
  private static Set<Integer> stuck(Survey survey) {
    Set<Integer> stuck = shards(survey, replica -> !replica.getProven());
    stuck.retainAll(shards(survey, replica -> replica.getToken() > 0));
    stuck.removeAll(shards(survey, ReplicaStatus::getOwner));
    return stuck;
  }

  /** A node that is only cut off may hold the one copy of a receipt. */
  private void requireAllAccountedFor(Survey survey, Set<Integer> stuck) {
    Set<String> silent = new TreeSet<>();
    for (ReplicaStatus replica : replicas(survey)) {
      if (stuck.contains(replica.getShard())) {
        silent.addAll(replica.getVotersList());
      }
    }
    silent.removeAll(survey.statuses().keySet());
    silent.removeAll(lost);
    if (!silent.isEmpty()) {
      throw new Failure(
          "no answer from %s; bring back what you can, and name the rest with --lost"
              .formatted(String.join(", ", silent)));
    }
  }

  private static Set<Integer> shards(Survey survey, Predicate<ReplicaStatus> test) {
    Set<Integer> shards = new TreeSet<>();
    replicas(survey).stream().filter(test).forEach(replica -> shards.add(replica.getShard()));
    return shards;
  }

  private static List<ReplicaStatus> replicas(Survey survey) {
    return survey.statuses().values().stream().flatMap(s -> s.getReplicasList().stream()).toList();
  }
}
