package gavel.transport;

import gavel.ports.Link;
import gavel.protocol.wire.Message;

/**
 * A thread that reads, decodes, encodes and writes for links whose listener is on another loop. The
 * listener cannot tell: it gets a stand-in for each link, on its own loop and in the same order.
 */
final class LinkThread {
  /** Roughly what a decoded message takes beyond its bytes. */
  private static final int MESSAGE_OVERHEAD = 200;

  private final NettyNetwork network;
  private final Conveyor inward;
  private final Conveyor outward;

  /** {@code network} is on this thread, and {@code home} is on the listeners' loop. */
  LinkThread(NettyNetwork network, Inbox home) {
    this.network = network;
    inward = new Conveyor(network.loop(), home);
    outward = new Conveyor(home.loop, new Inbox(network.loop()));
  }

  NettyNetwork network() {
    return network;
  }

  /** What a link that moves to this thread must report to, in place of its listener. */
  Link.Listener standIn(Link link, Link.Listener listener) {
    return new StandIn(link, listener);
  }

  /** A link on the home loop, and a listener on this thread. */
  private final class StandIn implements Link, Link.Listener {
    private final Link link;
    private final Listener listener;

    /** As the home loop sees it. */
    private boolean open = true;

    StandIn(Link link, Listener listener) {
      this.link = link;
      this.listener = listener;
    }

    @Override
    public String peer() {
      return link.peer();
    }

    @Override
    public Role peerRole() {
      return link.peerRole();
    }

    @Override
    public String peerAddress() {
      return link.peerAddress();
    }

    @Override
    public int peerFormat() {
      return link.peerFormat();
    }

    @Override
    public void send(Message message) {
      if (open) {
        outward.post(() -> link.send(message));
      }
    }

    @Override
    public void flush() {
      outward.post(link::flush);
      outward.dispatch();
    }

    @Override
    public void pace(int gapMicros) {
      outward.post(() -> link.pace(gapMicros));
    }

    @Override
    public boolean isWritable() {
      return open && link.isWritable();
    }

    @Override
    public void close() {
      open = false;
      outward.post(link::close);
    }

    @Override
    public void opened(Link opened) {
      inward.post(() -> listener.opened(this));
    }

    @Override
    public void received(Link from, Message message) {
      inward.post(
          () -> {
            if (open) {
              listener.received(this, message);
            }
          },
          message.getSerializedSize() + MESSAGE_OVERHEAD);
    }

    @Override
    public void closed(Link closed) {
      inward.post(
          () -> {
            open = false;
            listener.closed(this);
          });
    }
  }
}
