package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.cli.Poll;
import gavel.cli.Secrets;
import gavel.ports.Affiliations;
import gavel.ports.Canvass;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Init;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Founds a cluster on empty ledger nodes that are running, and prints its id.")
public final class InitCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Spec CommandSpec spec;

  @Option(
      names = "--ledger",
      required = true,
      paramLabel = "HOST:PORT",
      split = ",",
      description = "The cluster's first ledger nodes.")
  List<String> addresses;

  @Option(
      names = "--secrets",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's secrets, as written by 'gavel secrets'.")
  Path secretsFile;

  private Canvass last = new Canvass(List.of(), List.of());

  @Override
  public Integer call() throws IOException, InterruptedException {
    Secrets secrets = Secrets.read(secretsFile);
    if (!secrets.pinnedCluster().isEmpty()) {
      throw new CommandFailure(
          "%s pins cluster %s; to found another, take cluster_id out of it on every machine"
              .formatted(secretsFile, secrets.pinnedCluster()));
    }
    try (Ledgers ledgers = Ledgers.ofNoCluster(addresses, secrets.cluster())) {
      found(ledgers, Ask.newBuilder().setInit(founders(ledgers)).build());
    }
    String id = last.agreed().orElseThrow().getId();
    spec.commandLine().getOut().printf("Founded cluster %s.%n%s%n", id, Secrets.howToPin(id));
    return 0;
  }

  private Init founders(Ledgers ledgers) throws InterruptedException {
    Poll.until(
        PATIENCE,
        () -> {
          last = ledgers.canvass();
          return last.silent().isEmpty() || !last.claims().isEmpty();
        });
    if (!last.claims().isEmpty()) {
      throw new CommandFailure(
          "nothing was founded, since a cluster already exists: " + last.claims());
    }
    if (!last.silent().isEmpty()) {
      throw new CommandFailure(
          "nothing was founded, since no ledger node answered at %s; check the addresses and the secrets"
              .formatted(String.join(", ", last.silent())));
    }
    List<NodeRecord> nodes =
        last.replies().stream()
            .map(it -> NodeRecord.newBuilder().setName(it.name()).setAddress(it.address()).build())
            .distinct()
            .toList();
    if (nodes.stream().map(NodeRecord::getName).distinct().count() < nodes.size()) {
      throw new CommandFailure(
          "nothing was founded, since two of these ledger nodes have one name");
    }
    return Init.newBuilder().addAllFounders(nodes).build();
  }

  /** It repeats its word, which a node forgets when the link closes. */
  private void found(Ledgers ledgers, Ask init) throws InterruptedException {
    Poll.Condition allJoined =
        () -> {
          addresses.forEach(address -> ledgers.ask(address, init).join());
          last = ledgers.canvass();
          return last.silent().isEmpty()
              && last.agreed().isPresent()
              && last.replies().stream().allMatch(it -> Affiliations.isMember(it.affiliation()));
        };
    if (!Poll.until(PATIENCE, allJoined)) {
      throw new CommandFailure("not every node has joined a new cluster" + reasons(ledgers));
    }
  }

  private String reasons(Ledgers ledgers) {
    Ask inspect = Ask.newBuilder().setInspect(Inspect.getDefaultInstance()).build();
    return addresses.stream()
        .map(address -> ledgers.ask(address, inspect).join().getInspection().getStatus())
        .filter(status -> !status.getWaiting().isEmpty())
        .map(status -> ". " + status.getNode().getName() + " says: " + status.getWaiting())
        .collect(Collectors.joining());
  }
}
