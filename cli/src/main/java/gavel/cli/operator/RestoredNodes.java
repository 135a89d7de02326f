package gavel.cli.operator;

import gavel.cli.CommandFailure;
import gavel.cli.Secrets;
import gavel.ledger.archive.ClusterLineage.Claim;
import gavel.ports.Affiliations;
import gavel.ports.Canvass;
import gavel.ports.ObjectStore;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.directory.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Running, empty ledger nodes, each of which loads its own shards from the archive. */
final class RestoredNodes implements ArchiveRestore.Destination {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration LOOK = Duration.ofMillis(200);
  private static final Ask INSPECT =
      Ask.newBuilder().setInspect(Inspect.getDefaultInstance()).build();

  private final List<String> addresses;
  private final Ledgers ledgers;

  RestoredNodes(List<String> addresses, Secrets secrets) {
    this.addresses = addresses.stream().distinct().sorted().toList();
    ledgers = Ledgers.ofNoCluster(this.addresses, secrets.cluster());
  }

  @Override
  public String describe() {
    return String.join(",", addresses);
  }

  @Override
  public boolean hasBegun(Claim claim) {
    // A node loads and then becomes a member, so asking in the other order could miss both.
    return askAll(INSPECT).values().stream()
            .anyMatch(it -> it.getInspection().getStatus().getRestoring().equals(claim.name()))
        || !members(ledgers.canvass(), claim).isEmpty();
  }

  private static Set<String> members(Canvass canvass, Claim claim) {
    return canvass.replies().stream()
        .filter(it -> Affiliations.isMember(it.affiliation()))
        .filter(it -> it.affiliation().getId().equals(claim.plan().getClusterId()))
        .map(Canvass.Reply::name)
        .collect(Collectors.toSet());
  }

  private Map<String, Answer> askAll(Ask ask) {
    Map<String, CompletableFuture<Answer>> asked = new TreeMap<>();
    addresses.forEach(address -> asked.put(address, ledgers.ask(address, ask)));
    Map<String, Answer> answers = new TreeMap<>();
    asked.forEach((address, answer) -> answers.put(address, answer.join()));
    return answers;
  }

  @Override
  public List<NodeRecord> emptyNodes() throws InterruptedException {
    List<NodeRecord> nodes =
        InitCommand.emptyNodes(ledgers, addresses, "nothing was restored").stream()
            .map(NodeStatus::getNode)
            .toList();
    requireOwnRelease();
    // An order that names no plan only asks whether the node could obey one.
    requireAccepted(askAll(Ask.newBuilder().setRestore("").build()));
    return nodes;
  }

  /** A node of an earlier release would not refuse by itself. */
  private void requireOwnRelease() {
    askAll(INSPECT)
        .forEach(
            (address, answer) -> {
              if (answer.hasInspection()
                  && answer.getInspection().getStatus().getFormat() != Release.FORMAT) {
                throw new CommandFailure(
                    "the ledger node at %s runs another release than this command; a restore needs one release throughout"
                        .formatted(address));
              }
            });
  }

  private static void requireAccepted(Map<String, Answer> answers) {
    answers.forEach(
        (address, answer) -> {
          if (answer.getStatus() == Answer.Status.REFUSED) {
            throw new CommandFailure(
                "the ledger node at %s cannot restore: %s".formatted(address, answer.getDetail()));
          }
        });
  }

  @Override
  public void load(Claim claim, ObjectStore store) throws InterruptedException {
    Ask order = Ask.newBuilder().setRestore(claim.name()).build();
    requireOwnRelease();
    long heardAt = System.nanoTime();
    while (true) {
      requireAccepted(askAll(order));
      Canvass canvass = ledgers.canvass();
      if (members(canvass, claim).size() == claim.plan().getNodesCount()) {
        return;
      }
      if (canvass.silent().isEmpty()) {
        heardAt = System.nanoTime();
      } else if (System.nanoTime() - heardAt > TIMEOUT.toNanos()) {
        throw new CommandFailure(
            "the restore waits for %s; start that again, and then this command"
                .formatted(String.join(", ", canvass.silent())));
      }
      Thread.sleep(LOOK);
    }
  }

  @Override
  public void close() {
    ledgers.close();
  }
}
