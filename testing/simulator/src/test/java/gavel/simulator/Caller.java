package gavel.simulator;

import gavel.ports.Link;
import gavel.protocol.wire.Message;
import java.util.ArrayList;
import java.util.List;

/** Sends these once its link is open, and keeps what comes back. */
record Caller(List<Message> messages, List<Message> heard) implements Link.Listener {
  Caller(List<Message> messages) {
    this(messages, new ArrayList<>());
  }

  @Override
  public void opened(Link link) {
    messages.forEach(link::send);
  }

  @Override
  public void received(Link link, Message message) {
    heard.add(message);
  }

  @Override
  public void closed(Link link) {}
}
