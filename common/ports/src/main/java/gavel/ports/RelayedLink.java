package gavel.ports;

import gavel.protocol.wire.Message;
import gavel.protocol.wire.Relayed;

/**
 * One end of a link between a lane and a ledger node that passes through another ledger node. That
 * node may lose messages, so they are numbered, and the link closes at the first that is missing.
 */
public final class RelayedLink implements Link {
  private final Loop loop;
  private final Link carrier;
  private final Relayed heading;
  private final Listener listener;
  private long sent;
  private long received;
  private long heardAt;
  private int peerFormat;
  private boolean closed;

  /**
   * Sends nothing until it is asked to.
   *
   * @param carrier the link to the node in between
   * @param heading what each message from this end says of the link
   */
  public RelayedLink(Loop loop, Link carrier, Relayed heading, Listener listener) {
    this.loop = loop;
    this.carrier = carrier;
    this.heading = heading;
    this.listener = listener;
    heardAt = loop.millis();
  }

  /** Takes what the other end has sent. */
  public void received(Relayed relayed) {
    if (closed) {
      return;
    }
    heardAt = loop.millis();
    peerFormat = Math.max(peerFormat, relayed.getFormat());
    if (relayed.getClose() || relayed.getSequence() != received++) {
      close();
    } else {
      listener.received(this, relayed.getMessage());
    }
  }

  public boolean isCarriedBy(Link link) {
    return carrier.equals(link);
  }

  public long heardAt() {
    return heardAt;
  }

  @Override
  public String peer() {
    return heading.getToLane() ? heading.getGateway() : heading.getNode().getName();
  }

  @Override
  public Role peerRole() {
    return heading.getToLane() ? Role.GATEWAY : Role.LEDGER;
  }

  @Override
  public String peerAddress() {
    return heading.getNode().getAddress();
  }

  /** Known once a message has come. */
  @Override
  public int peerFormat() {
    return peerFormat;
  }

  @Override
  public void send(Message message) {
    send(heading.toBuilder().setMessage(message));
  }

  private void send(Relayed.Builder relayed) {
    if (!closed) {
      relayed.setFormat(sent == 0 ? Release.FORMAT : 0);
      carrier.send(Message.newBuilder().setRelayed(relayed.setSequence(sent++)).build());
    }
  }

  @Override
  public void flush() {
    carrier.flush();
  }

  @Override
  public boolean isWritable() {
    return !closed && carrier.isWritable();
  }

  @Override
  public void close() {
    if (!closed) {
      send(heading.toBuilder().setClose(true));
      closed = true;
      loop.execute(() -> listener.closed(this));
    }
  }
}
