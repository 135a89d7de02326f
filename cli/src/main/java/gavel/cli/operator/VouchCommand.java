package gavel.cli.operator;

import gavel.cli.Failure;
import gavel.cli.Poll;
import gavel.directory.Vouching;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "vouch",
    description = {
      "Lets shards that wait for a lost node or disk go on from the disks that are left.",
      "It waits for every node that is not named. What only the lost disks held is gone."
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
    try (Ledgers ledgers = target.connect()) {
      Survey survey = ledgers.survey();
      var vouching = new Vouching(lost, survey.statuses(), survey.shards(), Instant.now());
      if (vouching.shards().isEmpty()) {
        throw new Failure("no shard on the nodes that answer is waiting to be vouched for");
      }
      Optional<String> absentees = vouching.absentees(survey.statuses());
      if (absentees.isPresent()) {
        throw new Failure(absentees.get());
      }
      if (!Poll.until(Ledgers.OWNER_WAIT, () -> repeat(vouching, ledgers))) {
        throw new Failure(
            "a shard still has no owner: %s. Then vouch again"
                .formatted(vouching.obstacle(ledgers.survey().statuses())));
      }
      report(vouching, spec.commandLine().getOut());
      return 0;
    }
  }

  /** Tells the nodes again, unless it is done. One that fails to answer may yet come back. */
  private static boolean repeat(Vouching vouching, Ledgers ledgers) {
    Map<String, NodeStatus> statuses = ledgers.survey().statuses();
    Optional<Ask> request =
        vouching.request(statuses).map(vouch -> Ask.newBuilder().setVouch(vouch).build());
    if (request.isPresent()) {
      statuses.values().stream()
          .map(status -> ledgers.ask(status.getNode().getAddress(), request.get()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return vouching.isDone(statuses);
  }

  private void report(Vouching vouching, PrintWriter out) {
    out.println("Vouched for shards " + vouching.shards() + ". They have owners again.");
    if (!vouching.outvoted().isEmpty()) {
      out.printf(
          "Shards %s lost their quorum of disks, and perhaps receipts and closes. They go on as epoch %d.%n",
          vouching.outvoted(), vouching.epoch());
    }
    out.printf(
        "Empty the data folder of %s before it runs again: its old disk may contradict what these shards decide from now on.%n",
        String.join(" and of ", lost));
  }
}
