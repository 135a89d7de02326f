package gavel.ledger.peers;

import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Inspect;
import gavel.protocol.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node that has moved from a second process under a live node's name, by calling the
 * address that the directory has for it. Peer heartbeats show that only to fellow members.
 */
public final class NameConflicts {
  private static final Message CALL =
      Message.newBuilder()
          .setControl(
              Control.newBuilder()
                  .setAsk(Ask.newBuilder().setInspect(Inspect.newBuilder().setStatusOnly(true))))
          .build();

  private final Loop loop;
  private final Peers peers;
  private final Function<String, @Nullable String> directory;

  /** By the claimant's link, the time of the first call since the name's address was last heard. */
  private final Map<Link, Long> unansweredSince = new HashMap<>();

  public NameConflicts(Loop loop, Peers peers, Function<String, @Nullable String> directory) {
    this.loop = loop;
    this.peers = peers;
    this.directory = directory;
  }

  /** Whether another process may still be running under this link's name. Ask again and again. */
  public boolean isContested(Link link) {
    String address = directory.apply(link.peer());
    if (address == null || address.equals(link.peerAddress())) {
      return false;
    }
    peers.sendToAddress(address, CALL);
    long now = loop.millis();
    return now - unansweredSince.computeIfAbsent(link, _ -> now) < Peers.TENURE_MILLIS;
  }

  /** Takes note of a control message. */
  public void heard(Link link) {
    if (!unansweredSince.isEmpty() && link.peerAddress().equals(directory.apply(link.peer()))) {
      unansweredSince.keySet().removeIf(claimant -> claimant.peer().equals(link.peer()));
    }
  }

  public void closed(Link link) {
    unansweredSince.remove(link);
  }
}
