package gavel.cli.operator;

import static java.util.stream.Collectors.joining;

import gavel.auction.settlement.SettlementCommands;
import gavel.cli.CommandFailure;
import gavel.ledger.settlement.HandOver;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.house.HouseChange;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "resend",
    description = {
      "Sends an accounts system its settlements and adjustments again, if it has lost some.",
      "It books those that it lacks, and ignores the rest."
    })
public final class ResendCommand implements Callable<Integer> {
  /** In an earlier format, a shard sends every receiver's again. */
  private static final int FORMAT = 5;

  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @Option(
      names = "--house",
      paramLabel = "HOUSE",
      description = "Send to this house's own receiver, and not to the cluster's.")
  @Nullable String house;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "With --house: only the lots that closed from then on. Give the time at which its present system took over, as in 2030-03-17T18:00:00Z.")
  @Nullable Instant since;

  @Option(
      names = "--include-doubtful",
      description =
          "With --house: also send the lots that were left out, on your word that no other system has their charges.")
  boolean includeDoubtful;

  private boolean leftOut;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Ledgers ledgers = target.connect()) {
      Survey survey = ledgers.survey();
      if (!survey.serving()) {
        throw new CommandFailure("the cluster is not serving; see 'gavel status'");
      }
      var owners = new Owners(ledgers, survey);
      if (house == null) {
        resendToCluster(owners, survey.format());
      } else {
        resendToHouse(owners, house, survey.format());
      }
    }
    spec.commandLine()
        .getOut()
        .println("Queued. These are booked once 'gavel status' shows none as unsettled.");
    if (leftOut) {
      spec.commandLine()
          .getOut()
          .println(
              "The lots that were left out closed before 0.6.0, and another of the house's systems may have their charges."
                  + " Have its admin adjust any that one has, with charged_in. Then add --include-doubtful for the rest.");
    }
    return 0;
  }

  private void resendToCluster(Owners owners, int format) throws InterruptedException {
    if (since != null || includeDoubtful) {
      throw new CommandFailure("--since and --include-doubtful need --house");
    }
    List<String> others = new ArrayList<>();
    for (String each : owners.sales().stream().flatMap(ResendCommand::houses).distinct().toList()) {
      if (format >= SettlementCommands.FORMAT && !addresses(owners, each).isEmpty()) {
        requireFormat(format);
        others.add(each);
      }
    }
    announce(owners, true, OptionalLong.of(0));
    for (SalePlacement sale : owners.sales()) {
      resend(owners, sale);
    }
    announce(owners, false, OptionalLong.of(0));
    for (String each : others) {
      spec.commandLine()
          .getOut()
          .printf(
              "The own receiver of %s is sent nothing. If it lacks any, add --house %<s.%n", each);
    }
  }

  private void resendToHouse(Owners owners, String house, int format) throws InterruptedException {
    requireFormat(format);
    List<HouseChange> addresses = addresses(owners, house);
    if (addresses.isEmpty()) {
      throw new CommandFailure("the house %s has no receiver of its own".formatted(house));
    }
    if (addresses.size() > 1 && since == null) {
      throw new CommandFailure(
          ("the house has had several addresses, and what another system has booked would be booked"
                  + " twice; give --since with the time at which its present system first took over: %s")
              .formatted(addresses.stream().map(ResendCommand::describe).collect(joining(", "))));
    }
    OptionalLong wholeFrom = firstAddressFrom(sinceMillis(), addresses);
    announce(owners, true, wholeFrom);
    for (SalePlacement sale : owners.sales()) {
      if (houses(sale).anyMatch(house::equals)) {
        resend(owners, sale);
      }
    }
    announce(owners, false, wholeFrom);
    if (wholeFrom.isEmpty()) {
      spec.commandLine()
          .getOut()
          .printf(
              "Its receiver was given lots that closed before that time too. If it lacks any bookings, the status goes on saying so until you resend all: %s.%n",
              describe(addresses.getLast()));
    }
  }

  /** When the first of the addresses was given that a resend from this time covers whole. */
  private static OptionalLong firstAddressFrom(long since, List<HouseChange> addresses) {
    return addresses.stream().mapToLong(HouseChange::getAt).filter(at -> at >= since).min();
  }

  private long sinceMillis() {
    return since == null ? 0 : since.toEpochMilli();
  }

  private static void requireFormat(int format) {
    if (format < FORMAT) {
      throw new CommandFailure(
          "a house has its own receiver, so this must wait until the upgrade is complete");
    }
  }

  /** The changes that gave a house's receiver another URL. One that a recovery lost counts too. */
  private static List<HouseChange> addresses(Owners owners, String house)
      throws InterruptedException {
    List<HouseChange> addresses = new ArrayList<>();
    for (HouseChange change : owners.accountsChanges(house)) {
      if (!change.hasSetAside()
          && (addresses.isEmpty()
              || url(change).isEmpty()
              || !url(addresses.getLast()).equals(url(change)))) {
        addresses.add(HandOver.asCopied(change));
      }
    }
    return addresses;
  }

  private static String url(HouseChange change) {
    return change.getAccounts().getUrl();
  }

  private static String describe(HouseChange change) {
    String address = url(change).isEmpty() ? "an address that was lost" : url(change);
    return address + " from " + Instant.ofEpochMilli(change.getAt());
  }

  private static Stream<String> houses(SalePlacement sale) {
    return Stream.concat(Stream.of(sale.getHouse()), sale.getClaimantsList().stream());
  }

  /**
   * Only a resend that ran to its end lets the shards stop reporting lost books, and only those of
   * the addresses that were sent all of their charges again.
   */
  private void announce(Owners owners, boolean begins, OptionalLong wholeFrom)
      throws InterruptedException {
    if (wholeFrom.isEmpty()) {
      return;
    }
    for (int shard : owners.shardsForSales()) {
      var word = request(shard).setResending(begins).setResendSince(wholeFrom.getAsLong());
      owners.ask(shard, Ask.newBuilder().setReconcile(word));
    }
  }

  private Reconcile.Builder request(int shard) {
    return Reconcile.newBuilder()
        .setShard(shard)
        .setResendHouse(house == null ? "" : house)
        .setResendDoubtful(includeDoubtful)
        .setResendSince(sinceMillis());
  }

  private void resend(Owners owners, SalePlacement sale) throws InterruptedException {
    Set<String> doubtful = new LinkedHashSet<>();
    var step = request(sale.getShard()).setResend(sale.getSale());
    do {
      Answer answer = owners.ask(sale.getShard(), Ask.newBuilder().setReconcile(step));
      doubtful.addAll(answer.getRemarksList());
      step.setAfter(answer.getNext());
    } while (!step.getAfter().isEmpty());
    if (!doubtful.isEmpty()) {
      leftOut = true;
      spec.commandLine()
          .getOut()
          .printf("Left out of sale %s: lots %s.%n", sale.getSale(), String.join(", ", doubtful));
    }
  }
}
