package gavel.auction.bidding;

import com.google.protobuf.ByteString;
import gavel.auction.state.BidRequest;
import gavel.auction.state.Records;
import gavel.protocol.auction.Result;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.bids.OutcomeRecordDecoder;
import gavel.protocol.bids.OutcomeRecordEncoder;
import gavel.protocol.bids.RecordBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Turns bids and their outcomes into flat records and back. Used on one thread. */
public final class FlatBids {
  private static final int OUTCOME_TEXTS = 3;

  private final FlatBid reader = new FlatBid();
  private final FlatBid.Writer writer = new FlatBid.Writer();
  private final BidRequest request = new BidRequest();
  private final ExpandableArrayBuffer written = new ExpandableArrayBuffer();
  private final OutcomeRecordEncoder encoder = new OutcomeRecordEncoder();
  private final RecordBuffer received = new RecordBuffer();
  private final OutcomeRecordDecoder decoder = new OutcomeRecordDecoder();
  private final Outcome outcome = new Outcome();

  /** Decodes the answer to any command, flat or not. It is not for a bid's usual path. */
  public static Result result(ByteString command, ByteString answer) {
    var flat = new FlatBids();
    BidRequest bid = flat.read(command, 0);
    return flat.result(bid == null ? flat.request : bid, answer);
  }

  public ByteString encode(BidRequest bid) {
    long edition = bid.edition == BidRequest.NO_EDITION ? FlatBid.NO_EDITION : bid.edition;
    return writer
        .numbers(bid.amount, bid.kind.getNumber(), bid.abandon)
        .conditions(bid.maxTotal, bid.madeAt, bid.madeAgo, edition)
        .texts(bid.house, bid.bidder, bid.sale, bid.lot, bid.key);
  }

  /** Null if the record is malformed. The next call overwrites the request. */
  public @Nullable BidRequest read(ByteString bid, long readAt) {
    if (!reader.wrap(bid)) {
      return null;
    }
    request.house = reader.house();
    request.bidder = reader.bidder();
    request.sale = reader.sale();
    request.lot = reader.lot();
    request.key = reader.key();
    request.amount = reader.amount();
    request.kind = reader.kind();
    request.abandon = reader.abandon();
    request.maxTotal = reader.maxTotal();
    request.madeAt = reader.madeAt();
    request.madeAgo = reader.madeAgo();
    long edition = reader.edition();
    request.edition = edition == FlatBid.NO_EDITION ? BidRequest.NO_EDITION : edition;
    request.readAt = readAt;
    return request;
  }

  /** An outcome that is already a Result stays one. */
  public ByteString encode(Outcome decided) {
    if (decided.encoded != null) {
      return decided.encoded;
    }
    encoder
        .wrap(written, 0)
        .fixedLength((short) OutcomeRecordEncoder.BLOCK_LENGTH)
        .leading((short) (decided.leading ? 1 : 0))
        .at(decided.at)
        .version(decided.version)
        .endsAt(decided.endsAt)
        .price(decided.price)
        .bidderNumber(decided.bidderNumber)
        .serial(decided.serial)
        .ask(decided.ask)
        .receivedAt(decided.receivedAt)
        .rungBelow(decided.rungBelow)
        .rungAbove(decided.rungAbove)
        .code(decided.code)
        .currency(decided.currency)
        .detail(decided.detail);
    return ByteString.copyFrom(written.byteArray(), 0, encoder.encodedLength());
  }

  /** Decodes the answer to a bid, which may be a flat outcome or a Result. */
  public Result result(BidRequest bid, ByteString answer) {
    Outcome flat = outcome(answer);
    return flat == null ? Records.parse(answer.toByteArray(), Result.parser()) : flat.result(bid);
  }

  /** Null unless the answer is a flat outcome. The next call overwrites it. */
  public @Nullable Outcome outcome(ByteString answer) {
    if (!received.load(answer, OutcomeRecordDecoder.BLOCK_LENGTH, OUTCOME_TEXTS)) {
      return null;
    }
    decoder.wrap(received.direct(), 0, received.fixedLength(), 0);
    outcome.leading = decoder.leading() != 0;
    outcome.at = decoder.at();
    outcome.version = decoder.version();
    outcome.endsAt = decoder.endsAt();
    outcome.price = decoder.price();
    outcome.bidderNumber = decoder.bidderNumber();
    outcome.serial = decoder.serial();
    outcome.ask = decoder.ask();
    outcome.receivedAt = decoder.receivedAt();
    outcome.rungBelow = decoder.rungBelow();
    outcome.rungAbove = decoder.rungAbove();
    outcome.code = received.nextText(outcome.code);
    outcome.currency = received.nextText(outcome.currency);
    outcome.detail = received.nextText(outcome.detail);
    return outcome;
  }
}
