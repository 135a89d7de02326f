package gavel.ledger.publishing;

import gavel.ledger.closing.LaneLink;
import gavel.ports.CellNames;
import gavel.protocol.wire.LedgerList;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The cluster's ledger nodes, as lanes have been told of them. */
final class PublishedLedgers {
  private List<Node> named = List.of();
  private Message whole = Message.getDefaultInstance();

  /** For a new link, whose lane has yet to name its cell. */
  Message whole() {
    return whole;
  }

  /** A lane hears of a change only if it is at home there. */
  void change(List<Node> nodes, Supplier<List<LaneLink>> lanes) {
    List<Node> before = named;
    named = nodes;
    if (nodes.equals(before)) {
      return;
    }
    whole = message(nodes);
    lanes.get().stream()
        .collect(Collectors.groupingBy(LaneLink::cell, TreeMap::new, Collectors.toList()))
        .forEach(
            (cell, links) -> {
              List<Node> home = homeOf(cell, nodes);
              if (!home.equals(homeOf(cell, before))) {
                Message news = message(home);
                links.forEach(lane -> lane.link.send(news));
              }
            });
  }

  private static List<Node> homeOf(String cell, List<Node> nodes) {
    return nodes.stream().filter(node -> CellNames.meet(cell, node.getCell())).toList();
  }

  private static Message message(List<Node> nodes) {
    return Message.newBuilder().setLedgerList(LedgerList.newBuilder().addAllNodes(nodes)).build();
  }
}
