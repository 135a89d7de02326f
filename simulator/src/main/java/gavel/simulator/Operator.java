package gavel.simulator;

import gavel.ports.Link;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Drain;
import gavel.protocol.wire.Message;
import java.util.List;

/** Gives operators' commands, each through any one node. A fault may swallow one. */
final class Operator {
  private final World world;
  private final SimProcess tool;
  private final List<String> ledgers;

  Operator(SimNetwork network, List<String> ledgers) {
    this.world = network.world;
    this.tool = new SimProcess(world, network, "operator", Link.Role.TOOL, () -> 0);
    this.ledgers = ledgers;
  }

  void drain(String node, boolean draining) {
    Ask.Builder ask =
        Ask.newBuilder().setDrain(Drain.newBuilder().setNode(node).setUndo(!draining));
    tool.dial(
        world.pick(ledgers),
        new Link.Listener() {
          @Override
          public void opened(Link link) {
            link.send(Message.newBuilder().setControl(Control.newBuilder().setAsk(ask)).build());
          }

          @Override
          public void received(Link link, Message answer) {
            link.close();
          }

          @Override
          public void closed(Link link) {}
        });
  }
}
