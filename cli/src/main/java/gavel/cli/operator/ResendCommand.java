package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.SalePlacement;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "resend",
    description = {
      "Sends every settlement and adjustment again, for an accounts system that has lost some.",
      "It books those that it lacks, and ignores the rest."
    })
public final class ResendCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Ledgers ledgers = target.connect()) {
      Survey survey = ledgers.survey();
      if (!survey.serving()) {
        throw new CommandFailure("the cluster is not serving; see 'gavel status'");
      }
      var owners = new Owners(ledgers, survey);
      announce(owners, true);
      for (SalePlacement sale : owners.sales()) {
        resend(owners, sale);
      }
      announce(owners, false);
    }
    spec.commandLine()
        .getOut()
        .println("Queued. All are booked once 'gavel status' shows none as unsettled.");
    return 0;
  }

  /** Only a resend that ran to its end lets the shards stop reporting lost books. */
  private static void announce(Owners owners, boolean begins) throws InterruptedException {
    for (int shard : owners.shardsForSales()) {
      var word = Reconcile.newBuilder().setShard(shard).setResending(begins);
      owners.ask(shard, Ask.newBuilder().setReconcile(word));
    }
  }

  private static void resend(Owners owners, SalePlacement sale) throws InterruptedException {
    var step = Reconcile.newBuilder().setShard(sale.getShard()).setResend(sale.getSale());
    do {
      step.setAfter(owners.ask(sale.getShard(), Ask.newBuilder().setReconcile(step)).getNext());
    } while (!step.getAfter().isEmpty());
  }
}
