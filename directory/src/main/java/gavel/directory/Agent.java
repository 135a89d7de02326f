package gavel.directory;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.Store;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Node;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A ledger node's part in the control plane. */
public final class Agent {
  /**
   * Calls nothing on the host until {@link #start}.
   *
   * @param saved this node's copy of the directory. A crash may lose its latest writes, but not an
   *     earlier one without the later ones.
   */
  public Agent(Loop loop, RandomGenerator random, Settings settings, Store saved, Host host) {}

  /** Call once the node's replicas are open. */
  public void start() {}

  /** Takes a control message from a link of any role, dialled or accepted. */
  public void received(Link link, Control control) {}

  /** Answers on the link, within about a second. */
  public void locate(Link link, Locate locate) {}

  public @Nullable String addressOf(String name) {
    return null;
  }

  public @Nullable Node node(String name) {
    return null;
  }

  public NodeStatus status() {
    return NodeStatus.getDefaultInstance();
  }

  /** Gives away every shard that this node owns. Calls back then, or after three seconds. */
  public void handOver(Runnable done) {}
}
