package gavel.ledger;

import gavel.directory.Settings;
import gavel.ledger.archive.OrderedRestore;
import gavel.ledger.disk.WalWriter;
import gavel.ledger.services.Services;
import gavel.ports.Affiliations;
import gavel.ports.Canvass;
import gavel.ports.Deadlines;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Network;
import gavel.ports.OwnCluster;
import gavel.protocol.cluster.Affiliation;
import gavel.protocol.cluster.Affiliation.Stage;
import gavel.protocol.cluster.Founding;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that a node does until it is a member of a cluster. An empty one joins the cluster of its
 * seeds. A new cluster, whether founded or restored, begins only if no seed has another.
 */
public final class Joining {
  private static final Logger LOG = LoggerFactory.getLogger(Joining.class);

  private final Settings place;
  private final int format;
  private final Loop loop;
  private final RandomGenerator random;
  private final WalWriter walWriter;
  private final Network network;
  private final OwnCluster own;
  private final OrderedRestore restore;
  private final IntSupplier restoredReplicas;
  private final String accountsUrl;
  private final Runnable joined;
  private final long startedAt;
  private final Map<String, Canvass.Reply> callers = new TreeMap<>();

  /** By address, what each seed last told a restored node. Silence does not take a claim back. */
  private final Map<String, Canvass.Reply> lastReplies = new TreeMap<>();

  /** By an open link of a command, the cluster that it is in. */
  private final Map<Link, Affiliation> commands = new LinkedHashMap<>();

  /** The id that an operator has chosen for this node, by a pin or by an invitation. */
  private @Nullable String chosen;

  private List<Node> founders;

  /** The link of the {@code gavel init} that named the founders. Its word ends with it. */
  private @Nullable Link init;

  /** The last gateway of some cluster to dial this node, and when. */
  private String gateway = "";

  private long gatewayCalledAt;

  private String waiting = "";
  private boolean held;
  private String logged = "";

  public Joining(
      LedgerSettings settings,
      Services services,
      Network network,
      OwnCluster own,
      OrderedRestore restore,
      IntSupplier restoredReplicas,
      Runnable joined) {
    this.restoredReplicas = restoredReplicas;
    this.restore = restore;
    accountsUrl = services.accounts().url();
    place = settings.place();
    format = settings.format();
    loop = services.loop();
    random = services.random();
    walWriter = services.walWriter();
    this.network = network;
    this.own = own;
    this.joined = joined;
    founders = place.founders();
    chosen = own.toJoin().isEmpty() ? null : own.toJoin();
    startedAt = loop.millis();
  }

  public void start() {
    if (own.isMember() && own.isSuperseded() && own.pin().isEmpty()) {
      hold(
          "this folder is held because this node has since run in another cluster; to rejoin that, start it on its later folder or an empty one, or to go back, put cluster_id=%s in the secrets file"
              .formatted(own.get().getId()));
    } else if (own.isMember()) {
      joined.run();
    } else {
      restore.start(this::becomeMember);
      ask();
    }
  }

  private void ask() {
    long waited = loop.millis() - startedAt;
    List<String> seeds = seeds();
    Canvass.ask(
        loop,
        network,
        seeds,
        canvass -> {
          if (restore.isOrdered()) {
            return;
          }
          if (!seeds.equals(seeds())) {
            ask();
          } else if (own.get().getStage() == Stage.HELD) {
            considerRestored(canvass, waited);
          } else {
            considerEmpty(withCallers(canvass), waited);
          }
        });
  }

  private List<String> seeds() {
    List<Node> noted = founders.isEmpty() ? List.of() : own.lastPeers();
    return Stream.of(founders, place.seeds(), noted)
        .flatMap(List::stream)
        .filter(seed -> !seed.getName().equals(place.name()))
        .map(Node::getAddress)
        .filter(address -> !address.equals(place.address()))
        .toList();
  }

  /** Takes note of a process that has dialled this one. */
  public void greeted(Link link, Affiliation theirs) {
    if (link.peerRole() == Link.Role.LEDGER && Affiliations.isMember(theirs)) {
      callers.put(link.peer(), new Canvass.Reply(link.peer(), link.peerAddress(), theirs));
    } else if (link.peerRole() == Link.Role.GATEWAY && !theirs.getId().isEmpty()) {
      gateway = link.peer() + ", which " + Affiliations.describe(theirs);
      gatewayCalledAt = loop.millis();
    } else if (link.peerRole() == Link.Role.TOOL) {
      commands.put(link, theirs);
    }
  }

  /**
   * A caller may be left over from an earlier cluster. So it counts only if it has the chosen id,
   * or if this node names no other and so has no other way back after losing its disk.
   */
  private Canvass withCallers(Canvass canvass) {
    List<Canvass.Reply> replies = new ArrayList<>(canvass.replies());
    replies.removeIf(this::isSelf);
    if (chosen != null) {
      replies.addAll(callers.values());
      replies.removeIf(reply -> !reply.affiliation().getId().equals(chosen));
    } else if (replies.isEmpty() && canvass.silent().isEmpty()) {
      replies.addAll(callers.values());
    }
    callers.clear();
    return new Canvass(replies, canvass.silent());
  }

  /** A seed may be this very node, under another spelling of its address. */
  private boolean isSelf(Canvass.Reply reply) {
    return reply.name().equals(place.name()) && reply.address().equals(place.address());
  }

  private void considerRestored(Canvass canvass, long waited) {
    canvass.replies().stream()
        .filter(reply -> !isSelf(reply))
        .forEach(reply -> lastReplies.put(reply.address(), reply));
    String claims = new Canvass(List.copyOf(lastReplies.values()), canvass.silent()).claims();
    held = !claims.isEmpty();
    List<String> unheard = canvass.silent();
    if (held) {
      await(
          "this folder was restored from a backup, and is held because "
              + claims
              + "; to rejoin them, start this node on an empty folder, or to go on from the backup, stop them, move their folders away and restart this node");
    } else if (!canvass.silent().isEmpty() && waited < Deadlines.SILENT_SEED_AFTER_RESTORE) {
      await("this folder was restored from a backup, and asks its seeds before it begins");
    } else if (own.pin().isEmpty() && unheard.size() >= restoredReplicas.getAsInt()) {
      await(
          "this folder was restored from a backup, and enough seeds are silent to hold another restore: %s; start them, or leave them out of --seed, or put cluster_id=%s in every copy of the secrets file"
              .formatted(String.join(", ", unheard), own.get().getId()));
    } else {
      Affiliation cluster = own.get().toBuilder().setStage(Stage.MEMBER).build();
      walWriter.addAffiliation(cluster, () -> {});
      becomeMember(cluster);
    }
  }

  private void considerEmpty(Canvass canvass, long waited) {
    Optional<Affiliation> offered = canvass.agreed().filter(it -> !isContested(it, canvass));
    if (offered.filter(this::mayJoin).isPresent()) {
      join(offered.get());
    } else if (offered.isPresent()) {
      await("not joining until the founders have finished founding the cluster");
    } else if (!own.pin().isEmpty()) {
      await(
          "no node of cluster %s, which the secrets file pins, has answered; to found a new cluster, take cluster_id out of that file"
              .formatted(own.pin()));
    } else if (chosen != null) {
      await("no node of cluster %s, which it is to join, has answered".formatted(chosen));
    } else if (!canvass.claims().isEmpty()) {
      await("not joining until the seeds are members of one cluster: " + canvass.claims());
    } else if (founders.isEmpty()) {
      await(
          "no seed that answers is in a cluster; to join one, give --seed a node of it or pin its id, or to found one, run gavel init"
              + notedPeers());
    } else {
      considerFounding(canvass, waited);
    }
  }

  private String notedPeers() {
    List<String> noted = own.lastPeers().stream().map(Node::getAddress).toList();
    return noted.isEmpty()
        ? ""
        : "; not founding one while its former peers are silent: " + String.join(", ", noted);
  }

  /** Until a founding is over its id can be lost with one disk, so only its voters take it. */
  private boolean mayJoin(Affiliation cluster) {
    return !cluster.hasFounding()
        || cluster.getFounding().getVotersList().stream()
            .anyMatch(voter -> voter.getName().equals(place.name()));
  }

  /** A restored seed shows that an operator may be about to replace this cluster. */
  private static boolean isContested(Affiliation cluster, Canvass canvass) {
    return canvass.replies().stream()
        .map(Canvass.Reply::affiliation)
        .anyMatch(it -> it.getStage() == Stage.HELD && !it.getId().equals(cluster.getId()));
  }

  /** The first voter draws the id, and the others take it from there like any node that joins. */
  private void considerFounding(Canvass canvass, long waited) {
    List<Node> voters =
        founders.stream()
            .sorted(Comparator.comparing(Node::getName))
            .limit(place.replicas())
            .toList();
    boolean sole = voters.size() == 1;
    List<String> awaited =
        canvass.silent().stream()
            .filter(
                seed ->
                    isAmong(founders, seed)
                        ? isAmong(voters, seed)
                        : sole || isAmong(own.lastPeers(), seed) || waited < Deadlines.SILENT_SEED)
            .toList();
    if (!awaited.isEmpty()) {
      await(
          "not founding a cluster until these nodes say that they are in none; start them, or"
              + " leave them out of --seed, --found and the notes in SECRETS.peers: "
              + String.join(", ", awaited));
    } else if (!voters.getFirst().getName().equals(place.name())) {
      await("waiting for " + voters.getFirst().getName() + " to found the cluster");
    } else if (sole && place.replicas() > 1 && waited < Deadlines.LISTEN) {
      await("listening for the members of a cluster before it founds one");
    } else if (sole
        && !gateway.isEmpty()
        && loop.millis() - gatewayCalledAt < Deadlines.SILENT_SEED) {
      await(
          "not founding a cluster while it is called by gateway %s; start that cluster's other ledgers, or stop its gateways"
              .formatted(gateway));
    } else {
      join(newCluster(voters));
    }
  }

  private static boolean isAmong(List<Node> nodes, String address) {
    return nodes.stream().anyMatch(node -> node.getAddress().equals(address));
  }

  private Affiliation newCluster(List<Node> voters) {
    Founding.Builder founding =
        Founding.newBuilder().setReplicas(place.replicas()).setShardsPerNode(place.shardsPerNode());
    voters.forEach(
        voter ->
            founding.addVotersBuilder().setName(voter.getName()).setAddress(voter.getAddress()));
    String id = format < Affiliations.FORMAT ? "" : Affiliations.drawId(random);
    return Affiliations.memberOf(id).toBuilder().setFounding(founding).build();
  }

  /** The id is on disk before anything of that cluster can be, and before another can take it. */
  private void join(Affiliation cluster) {
    waiting = "";
    own.set(cluster.toBuilder().setStage(Stage.HELD).build());
    walWriter.addAffiliation(cluster, () -> becomeMember(cluster));
    walWriter.sync(List::of);
  }

  /** The commands that were let in may be of any cluster. */
  private void becomeMember(Affiliation cluster) {
    own.set(cluster);
    commands.keySet().forEach(Link::close);
    joined.run();
  }

  /** Takes a member out of its cluster until the process is restarted. Its disk is unchanged. */
  public void hold(String why) {
    LOG.error(why);
    waiting = why;
    held = true;
    own.set(own.get().toBuilder().setStage(Stage.HELD).build());
  }

  private void await(String why) {
    waiting = why;
    if (!why.equals(logged) && loop.millis() - startedAt > 2 * Deadlines.SILENT_SEED) {
      logged = why;
      LOG.warn(why);
    }
    loop.schedule(Canvass.REST_NANOS, this::ask);
  }

  /** Answers a command, which may be of any cluster, and so is told nothing of this folder. */
  public void received(Link link, Message message) {
    Ask ask = message.getControl().getAsk();
    Affiliation theirs = commands.getOrDefault(link, Affiliations.NONE);
    Message.Builder reply = Message.newBuilder();
    Answer.Builder answer =
        reply.getControlBuilder().setId(message.getControl().getId()).getAnswerBuilder();
    if (ask.hasInspect()) {
      NodeStatus.Builder status =
          answer.getInspectionBuilder().setAccountsUrl(accountsUrl).getStatusBuilder();
      status.setFormat(format).setHeld(held).setRestoring(restore.plan());
      status.setNoArchive(!restore.hasArchive());
      status.setWaiting(restore.isOrdered() && !held ? restore.describe() : waiting);
      status.getNodeBuilder().setName(place.name()).setAddress(place.address());
      status.getNodeBuilder().setZone(place.zone()).setCell(place.cell());
    } else if (ask.hasInit()) {
      init = link;
      founders =
          ask.getInit().getFoundersList().stream()
              .map(it -> Node.newBuilder().setName(it.getName()).setAddress(it.getAddress()))
              .map(Node.Builder::build)
              .toList();
    } else if (ask.hasRestore()) {
      String refusal =
          own.get().getStage() != Stage.NONE
              ? "its folder is not empty"
              : !own.pin().isEmpty()
                  ? "its secrets file pins a cluster; take cluster_id out, and restart it"
                  : restore.order(ask.getRestore());
      answer
          .setStatus(refusal.isEmpty() ? Answer.Status.OK : Answer.Status.REFUSED)
          .setDetail(refusal);
    } else if (ask.hasInvite() && Affiliations.isMember(theirs)) {
      chosen = chosen == null ? theirs.getId() : chosen;
    } else {
      answer.setStatus(Answer.Status.UNAVAILABLE).setDetail(place.name() + " is in no cluster yet");
    }
    link.send(reply.build());
  }

  public void closed(Link link) {
    commands.remove(link);
    if (link.equals(init)) {
      founders = place.founders();
    }
  }
}
