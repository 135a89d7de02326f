package gavel.ledger.requests;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.query.LongPages;
import gavel.ledger.proposing.Completion;
import gavel.ledger.proposing.ConfirmedReads;
import gavel.ledger.proposing.Proposer;
import gavel.ports.StateMachine;
import gavel.protocol.auction.Query;
import gavel.protocol.bids.BidAnswers;
import gavel.protocol.wire.Reply.Status;
import gavel.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;

/** Answers a batch of one sale's and one house's queries as one read. */
final class BatchedReads {
  private static final int LONGEST_ANSWER_BYTES = 8 << 10;

  /** Takes a query that must be read by itself, because it is long or needs a pack. */
  interface Alone {
    void read(long id, ByteString query);
  }

  private BatchedReads() {}

  /** Gives {@code answer} the answers as {@link BidAnswers}, or fails it for the whole batch. */
  static void read(
      Request.Queries batch,
      Proposer proposer,
      StateMachine machine,
      Alone alone,
      Completion answer) {
    Query first = Queries.parseOrBlank(batch.getEach(0));
    List<Integer> left = new ArrayList<>();
    proposer.read(
        ConfirmedReads.Reader.of(first.getSale(), first.getActor(), true),
        batch.getSerializedSize(),
        () -> look(batch, machine, left),
        (status, answers) -> {
          answer.give(status, answers);
          if (status == Status.OK) {
            left.forEach(at -> alone.read(batch.getIds(at), batch.getEach(at)));
          }
        });
  }

  private static ByteString look(Request.Queries batch, StateMachine machine, List<Integer> left) {
    var answers = new BidAnswers();
    for (int at = 0; at < batch.getIdsCount(); at++) {
      ByteString bytes = batch.getEach(at);
      Query query = Queries.parseOrBlank(bytes);
      ByteString result =
          Queries.resultOrRefusal(
              () ->
                  LongPages.mayBeLong(query)
                      ? LongPages.ifShort(machine, query)
                      : machine.query(bytes));
      if (result.isEmpty()
          || result.size() > LONGEST_ANSWER_BYTES
          || result.equals(AuctionMachine.PACK_MISSING)) {
        left.add(at);
      } else {
        answers.add(batch.getIds(at), result);
      }
    }
    return answers.finish();
  }
}
