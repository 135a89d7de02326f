package gavel.cli.operator;

import gavel.cli.Addresses;
import gavel.cli.CommandFailure;
import gavel.cli.Poll;
import gavel.cli.Secrets;
import gavel.ports.Canvass;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = "Founds a cluster on empty ledger nodes that are running, and prints its id.")
public final class InitCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Ask INSPECT =
      Ask.newBuilder().setInspect(Inspect.getDefaultInstance()).build();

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

  @Option(
      names = "--no-archive",
      description = "Found it beyond loopback although its ledgers have no --archive.")
  boolean noArchive;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Secrets secrets = Secrets.read(secretsFile);
    if (!secrets.pinnedCluster().isEmpty()) {
      throw new CommandFailure(
          "%s pins cluster %s; to found another, take cluster_id out of it on every machine"
              .formatted(secretsFile, secrets.pinnedCluster()));
    }
    try (Ledgers ledgers = Ledgers.ofNoCluster(addresses, secrets.cluster())) {
      List<NodeStatus> empty = emptyNodes(ledgers, addresses, "nothing was founded");
      if (!noArchive) {
        requireArchive(empty);
      }
      List<NodeRecord> founders = empty.stream().map(NodeStatus::getNode).toList();
      try (var order = new FoundingOrder(founders, addresses, secrets)) {
        String id = found(ledgers, order);
        spec.commandLine().getOut().printf("Founded cluster %s.%n%s%n", id, Secrets.howToPin(id));
      }
    }
    return 0;
  }

  /** Only a cluster that is all on one machine does without an archive unasked. */
  private static void requireArchive(List<NodeStatus> founders) {
    List<String> lacking =
        founders.stream()
            .filter(NodeStatus::getNoArchive)
            .map(it -> it.getNode().getName())
            .toList();
    if (!lacking.isEmpty()
        && !founders.stream().allMatch(it -> Addresses.isLoopback(it.getNode().getAddress()))) {
      throw new CommandFailure(
          ("nothing was founded, since there is no --archive on %s. A recovery would lose all since the"
                  + " last backup, so give every ledger one, or accept that with --no-archive")
              .formatted(String.join(", ", lacking)));
    }
  }

  /** Fails, saying what was therefore not done, unless all answer and none is in a cluster. */
  static List<NodeStatus> emptyNodes(Ledgers ledgers, List<String> addresses, String notDone)
      throws InterruptedException {
    var seen = new AtomicReference<>(new Canvass(List.of(), addresses));
    Poll.until(
        TIMEOUT,
        () -> {
          Canvass now = ledgers.canvass();
          seen.set(now);
          return now.silent().isEmpty() || !now.claims().isEmpty();
        });
    Canvass last = Objects.requireNonNull(seen.get());
    if (!last.claims().isEmpty()) {
      throw new CommandFailure(notDone + ", since a cluster already exists: " + last.claims());
    }
    List<String> silent = new ArrayList<>(last.silent());
    Map<NodeRecord, NodeStatus> nodes = new LinkedHashMap<>();
    for (String address : silent.isEmpty() ? addresses : List.<String>of()) {
      Poll.Condition answers =
          () -> {
            Answer answer = ledgers.ask(address, INSPECT).join();
            if (answer.hasInspection()) {
              NodeStatus status = answer.getInspection().getStatus();
              nodes.put(status.getNode(), status);
            }
            return answer.hasInspection();
          };
      if (!Poll.until(TIMEOUT, answers)) {
        silent.add(address);
        break;
      }
    }
    if (!silent.isEmpty()) {
      throw new CommandFailure(
          "%s, since no ledger node answered at %s; check the addresses and the secrets"
              .formatted(notDone, String.join(", ", silent)));
    }
    if (nodes.keySet().stream().map(NodeRecord::getName).distinct().count() < nodes.size()) {
      throw new CommandFailure(notDone + ", since two of these ledger nodes have one name");
    }
    return List.copyOf(nodes.values());
  }

  private String found(Ledgers ledgers, FoundingOrder order) throws InterruptedException {
    var id = new AtomicReference<String>();
    Poll.Condition allJoined =
        () -> {
          order.repeat().ifPresent(id::set);
          return id.get() != null;
        };
    if (!Poll.until(TIMEOUT, allJoined)) {
      throw new CommandFailure("not every node has joined a new cluster" + reasons(ledgers));
    }
    return Objects.requireNonNull(id.get());
  }

  private String reasons(Ledgers ledgers) {
    return addresses.stream()
        .map(address -> ledgers.ask(address, INSPECT).join().getInspection().getStatus())
        .filter(status -> !status.getWaiting().isEmpty())
        .map(status -> ". " + status.getNode().getName() + " says: " + status.getWaiting())
        .collect(Collectors.joining());
  }
}
