package gavel.simulator;

import gavel.ports.Link;
import gavel.protocol.wire.Message;
import java.util.List;

/** Sends these once its link is open, and ignores what comes back. */
record Caller(List<Message> messages) implements Link.Listener {
  @Override
  public void opened(Link link) {
    messages.forEach(link::send);
  }

  @Override
  public void received(Link link, Message message) {}

  @Override
  public void closed(Link link) {}
}
