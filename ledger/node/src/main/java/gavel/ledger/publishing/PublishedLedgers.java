package gavel.ledger.publishing;

import gavel.ledger.lanes.LaneLink;
import gavel.ports.CellNames;
import gavel.protocol.wire.LedgerList;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The cluster's ledger nodes, as lanes have been told of them. */
final class PublishedLedgers {
  /** How many nodes of other cells a lane is kept told of, to relay for it. */
  private static final int FOREIGN_CARRIERS = 4;

  private List<Node> named = List.of();
  private List<Node> namedSpares = List.of();
  private Message whole = Message.getDefaultInstance();

  /** For a new link, whose lane has yet to name its cell. */
  Message whole() {
    return whole;
  }

  /** A lane hears of a change only if it is at home there, or may need that node as a relay. */
  void change(List<Node> nodes, List<Node> spares, Supplier<List<LaneLink>> lanes) {
    List<Node> before = named;
    boolean sameSpares = spares.equals(namedSpares);
    named = nodes;
    namedSpares = spares;
    if (sameSpares && nodes.equals(before)) {
      return;
    }
    whole = message(nodes);
    lanes.get().stream()
        .collect(Collectors.groupingBy(LaneLink::cell, TreeMap::new, Collectors.toList()))
        .forEach(
            (cell, links) -> {
              List<Node> told = toldTo(cell, nodes);
              if (!sameSpares || !told.equals(toldTo(cell, before))) {
                Message news = message(told);
                links.forEach(lane -> lane.link.send(news));
              }
            });
  }

  private static List<Node> toldTo(String cell, List<Node> nodes) {
    Predicate<Node> isHome = node -> CellNames.meet(cell, node.getCell());
    Comparator<Node> cellsOwnOrder =
        Comparator.comparingInt(node -> Integer.reverse((node.getName() + cell).hashCode()));
    return Stream.concat(
            nodes.stream().filter(isHome),
            nodes.stream().filter(isHome.negate()).sorted(cellsOwnOrder).limit(FOREIGN_CARRIERS))
        .toList();
  }

  private Message message(List<Node> nodes) {
    var list = LedgerList.newBuilder().addAllNodes(nodes).addAllSpares(namedSpares);
    return Message.newBuilder().setLedgerList(list).build();
  }
}
