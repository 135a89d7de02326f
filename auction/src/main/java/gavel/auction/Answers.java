package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.CommandRecord;

/**
 * Keeps the answers to commands other than bids. Long terms and catalogue entries, which answer
 * after answer repeats, are kept once.
 */
final class Answers {
  private static final int LONG_BYTES = 512;

  private final Books books;

  Answers(Books books) {
    this.books = books;
  }

  static ByteString digest(Command command) {
    if (command.hasImportStep()) {
      return command.getImportStep().getDigest();
    }
    var request = command.toBuilder().clearActor().clearBasedOn().clearReadAt().clearAsSent();
    return ByteString.copyFrom(Records.sha256(request.build().toByteArray()));
  }

  /** Whether a command is the one that first had its key. */
  static boolean isCopy(Command command, CommandRecord first) {
    if (first.hasReason() && !first.getReason().equals(command.getActor().getReason())) {
      return false;
    }
    return first.getDigest().equals(digest(command))
        || (!first.getAsSent().isEmpty() && first.getAsSent().equals(command.getAsSent()));
  }

  void put(Keys key, Command command, Result result) {
    var record = CommandRecord.newBuilder().setDigest(digest(command));
    var rest = result.toBuilder();
    var bulk = Result.newBuilder();
    if (books.shard.hasThirdRules()) {
      record.setAsSent(command.getAsSent()).setReason(command.getActor().getReason());
      if (result.getSale().getTerms().getSerializedSize() > LONG_BYTES) {
        bulk.getSaleBuilder().setTerms(result.getSale().getTerms());
        rest.getSaleBuilder().clearTerms();
      } else if (result.getLot().getSpec().getSerializedSize() > LONG_BYTES) {
        bulk.getLotBuilder().setSpec(result.getLot().getSpec());
        rest.getLotBuilder().clearSpec();
      }
    }
    if (bulk.getBodyCase() != Result.BodyCase.BODY_NOT_SET) {
      record.setBulk(ByteString.copyFrom(Records.sha256(bulk.build().toByteArray())));
      Keys bulkKey = Keys.bulk(command.getSale(), record.getBulk());
      if (books.records.find(bulkKey, Result.parser()) == null) {
        books.records.put(bulkKey, bulk.build());
      }
    }
    books.records.put(key, record.setResult(rest.build().toByteString()).build());
  }

  /** The bytes that were first given. */
  ByteString of(String sale, CommandRecord record) {
    if (record.getBulk().isEmpty()) {
      return record.getResult();
    }
    return Records.parse(record.getResult().toByteArray(), Result.parser()).toBuilder()
        .mergeFrom(books.records.get(Keys.bulk(sale, record.getBulk()), Result.parser()))
        .build()
        .toByteString();
  }
}
