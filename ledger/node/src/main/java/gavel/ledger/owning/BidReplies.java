package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import gavel.ledger.publishing.Publisher;
import gavel.protocol.bids.BidAnswers;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Reply;
import java.util.LinkedHashMap;
import java.util.Map;

/** Gathers an owner's answers to flat bids, so that each lane gets one reply in a turn. */
public final class BidReplies {
  private final long fencingToken;
  private final Map<Publisher.Gateway, BidAnswers> unsent = new LinkedHashMap<>();

  BidReplies(long fencingToken) {
    this.fencingToken = fencingToken;
  }

  public void add(Publisher.Gateway gateway, long id, ByteString result) {
    BidAnswers answers = unsent.computeIfAbsent(gateway, _ -> new BidAnswers());
    answers.add(id, result);
    if (answers.isFull()) {
      unsent.remove(gateway);
      send(gateway, answers);
    }
  }

  void send() {
    if (!unsent.isEmpty()) {
      unsent.forEach(this::send);
      unsent.clear();
    }
  }

  private void send(Publisher.Gateway gateway, BidAnswers answers) {
    var reply = Reply.newBuilder().setFencingToken(fencingToken).setAnswers(answers.finish());
    gateway.reply(Message.newBuilder().setReply(reply).build());
  }
}
