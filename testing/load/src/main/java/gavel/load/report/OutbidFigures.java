package gavel.load.report;

import gavel.load.check.Replay;
import gavel.load.check.Replay.Change;
import gavel.load.trace.Recording;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Notice;
import gavel.load.trace.Trace.Placed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The time from a bid being due until the leader whom it displaced is told, by a notice or by the
 * receipt for a later bid of their own. Only leaders who are on a page, or whose receipt came on a
 * stream, can be told.
 */
final class OutbidFigures {
  private record Party(int bidder, int lot) {}

  private record News(long version, long at) {}

  private OutbidFigures() {}

  static void add(Figures figures, Recording recording, List<Replay> replays) {
    Map<Party, List<News>> told = new HashMap<>();
    for (Notice notice : recording.all(Trace::notices)) {
      told.computeIfAbsent(new Party(notice.bidder(), notice.lot()), _ -> new ArrayList<>())
          .add(new News(notice.version(), notice.at()));
    }
    boolean onPages = recording.workload().bidsOnPages();
    Times times = new Times();
    for (Replay replay : replays.stream().filter(each -> each.lot().measured()).toList()) {
      for (Change change : replay.changes()) {
        Optional<Placed> bid = recording.bid(change.key());
        bid.flatMap(OutbidFigures::receipt)
            .ifPresent(
                receipt ->
                    told.computeIfAbsent(party(bid.orElseThrow()), _ -> new ArrayList<>())
                        .add(new News(change.version(), receipt.ended())));
      }
      for (Change change : replay.changes()) {
        Optional<Placed> winner = recording.bid(change.key());
        Optional<Placed> loser = recording.bid(change.displacedKey());
        if (!change.displaced().isEmpty()
            && winner.isPresent()
            && loser
                .flatMap(OutbidFigures::receipt)
                .filter(each -> onPages || !each.http())
                .isPresent()) {
          told.getOrDefault(party(loser.orElseThrow()), List.of()).stream()
              .filter(news -> news.version() >= change.version())
              .mapToLong(News::at)
              .min()
              .ifPresentOrElse(
                  at -> times.add(at - winner.orElseThrow().bid().due(), 1),
                  () -> times.addInfinite(1));
        }
      }
    }
    figures.millis("outbid_notice_p99", times.millis(99));
    figures.put("outbid_notices", times.count());
    figures.put("outbid_notices_never", times.infinite());
  }

  private static Party party(Placed placed) {
    return new Party(placed.bid().bidder(), placed.bid().lot());
  }

  private static Optional<Attempt> receipt(Placed placed) {
    Request first = placed.requests().getFirst();
    return first.answer();
  }
}
