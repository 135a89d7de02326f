package gavel.ledger.closing;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.ledger.proposing.Completion;
import gavel.protocol.bids.FlatBid;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The sales in which a command has yet to be answered that may bring an end forward, as no bid can.
 * Their timers do not show how soon a lot may end.
 */
final class ChangingSales {
  private final Map<String, Integer> commands = new HashMap<>();

  Set<String> all() {
    return commands.keySet();
  }

  /** Counts a command until the answer that this returns is given. */
  Completion add(ByteString command, Completion answer) {
    if (FlatBid.is(command)) {
      return answer;
    }
    String sale = AuctionMachine.saleOf(command);
    commands.merge(sale, 1, Integer::sum);
    Completion counted =
        (status, result) -> {
          commands.computeIfPresent(sale, (_, count) -> count == 1 ? null : count - 1);
          answer.give(status, result);
        };
    return answer instanceof Undecided.Vague vague
        ? new Undecided.Vague(counted, vague.from(), vague.lane())
        : counted;
  }
}
