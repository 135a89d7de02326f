package gavel.ports;

import gavel.protocol.cluster.Affiliation;
import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * What some ledger nodes said of their clusters, when a process that is in none dialled them all.
 * The handshake is the whole question.
 *
 * @param silent the addresses that gave no answer
 */
public record Canvass(List<Reply> replies, List<String> silent) {
  /** The rest between one canvass and the next. */
  public static final long REST_NANOS = 50_000_000;

  /** The same, for a process that is at work in a cluster which has yet to gain an id. */
  private static final long UPGRADE_REST_NANOS = 2_000_000_000;

  /** One node, and the address that it advertises. */
  public record Reply(String name, String address, Affiliation affiliation) {
    @Override
    public String toString() {
      return name + " at " + address + " " + Affiliations.describe(affiliation);
    }
  }

  /** Calls back once, on the loop, once each dial has ended or a member's fellows are late. */
  public static void ask(
      Loop loop, Network network, Collection<String> addresses, Consumer<Canvass> done) {
    var round = new Round(loop, addresses, done);
    List.copyOf(round.silent).forEach(address -> network.dial(address, round.new Call(address)));
    if (addresses.isEmpty()) {
      loop.execute(round::end);
    }
  }

  /**
   * Gives a gateway or a command its cluster: the pinned one, or else the one that its seeds agree
   * on. It asks until that cluster has an id, and tells {@code heard} of each attempt.
   *
   * <p>It takes the id without the origin, and so links to no ledger that lacks the id. Only
   * ledgers can tell whether such a node is one of theirs, and they relay to it if it is.
   */
  public static void learn(
      Loop loop,
      Network network,
      Link.Role role,
      List<String> seeds,
      OwnCluster own,
      Consumer<Canvass> heard) {
    if (!own.pin().isEmpty()) {
      own.set(Affiliations.memberOf(own.pin()));
      heard.accept(new Canvass(List.of(), List.of()));
      return;
    }
    ask(
        loop,
        network,
        seeds,
        canvass -> {
          canvass
              .agreed()
              // A founding's id can still be lost with a disk, which a gateway would outlive.
              .filter(it -> role == Link.Role.TOOL || !it.hasFounding())
              .filter(it -> !own.isMember() || Affiliations.areOneCluster(own.get(), it))
              .ifPresent(it -> own.set(asClientOf(it)));
          heard.accept(canvass);
          if (own.get().getId().isEmpty()) {
            long rest = own.isMember() ? UPGRADE_REST_NANOS : REST_NANOS;
            loop.schedule(rest, () -> learn(loop, network, role, seeds, own, heard));
          }
        });
  }

  /** Until there is an id, the origin stands for it. */
  private static Affiliation asClientOf(Affiliation ledger) {
    Affiliation client = Affiliations.memberOf(ledger.getId());
    return ledger.getId().isEmpty() && ledger.hasOrigin()
        ? client.toBuilder().setOrigin(ledger.getOrigin()).build()
        : client;
  }

  /** The cluster of all the members that answered. Empty if none did, or if they are divided. */
  public Optional<Affiliation> agreed() {
    List<Affiliation> members = members();
    return members.stream()
        .max(
            Comparator.comparing(Affiliation::getId)
                .thenComparing(it -> !it.hasFounding())
                .thenComparing(Affiliation::hasOrigin))
        .filter(latest -> members.stream().allMatch(it -> Affiliations.areOneCluster(it, latest)));
  }

  public boolean isDivided() {
    return !members().isEmpty() && agreed().isEmpty();
  }

  /** What to tell an operator if the nodes are divided. */
  public String division() {
    return "the ledger nodes are of different clusters: %s; stop those of the wrong one, or pin the right one with cluster_id in the secrets file"
        .formatted(claims());
  }

  /** For operators: the nodes that have a cluster, held or not, each with its own. Or "". */
  public String claims() {
    return replies.stream()
        .filter(reply -> !reply.affiliation.equals(Affiliations.NONE))
        .map(Reply::toString)
        .distinct()
        .sorted()
        .collect(Collectors.joining(", "));
  }

  private List<Affiliation> members() {
    return replies.stream().map(Reply::affiliation).filter(Affiliations::isMember).toList();
  }

  private static final class Round {
    private final Loop loop;
    private final Consumer<Canvass> done;
    private final List<Reply> replies = new ArrayList<>();
    private final Set<String> silent;
    private int open;
    private boolean ended;

    Round(Loop loop, Collection<String> addresses, Consumer<Canvass> done) {
      this.loop = loop;
      this.done = done;
      silent = new LinkedHashSet<>(addresses);
      open = silent.size();
    }

    void end() {
      if (!ended) {
        ended = true;
        done.accept(new Canvass(List.copyOf(replies), List.copyOf(silent)));
      }
    }

    private final class Call implements Link.Listener {
      private final String address;

      Call(String address) {
        this.address = address;
      }

      @Override
      public void greeted(Link link, Affiliation theirs) {
        silent.remove(address);
        replies.add(new Reply(link.peer(), link.peerAddress(), theirs));
        if (Affiliations.isMember(theirs)) {
          loop.schedule(Deadlines.STRAGGLER * 1_000_000, Round.this::end);
        }
      }

      @Override
      public void opened(Link link) {
        link.close();
      }

      @Override
      public void received(Link link, Message message) {}

      @Override
      public void closed(Link link) {
        if (--open == 0) {
          end();
        }
      }
    }
  }
}
