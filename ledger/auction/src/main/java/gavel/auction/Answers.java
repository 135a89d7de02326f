package gavel.auction;

import com.google.protobuf.ByteString;
import gavel.auction.state.Code;
import gavel.auction.state.CommandDigest;
import gavel.auction.state.Keys;
import gavel.auction.state.Records;
import gavel.auction.state.WorkingSet;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.store.CommandRecord;
import gavel.protocol.auction.store.StaffRecord;

/**
 * Keeps the answers to commands other than bids. Long terms and catalogue entries, which answer
 * after answer repeats, are kept once.
 */
public final class Answers {
  /** For one member of staff in one sale: over two million ordinary commands. */
  static final long ALLOWANCE_BYTES = 1L << 30;

  static final ByteString OVER_ALLOWANCE =
      Code.TOO_MANY_KEYS
          .result("this member of staff has sent the sale too many commands; use another's token")
          .toByteString();

  /** About what a command's key and its line of history take. */
  private static final int OVERHEAD_BYTES = 128;

  private static final int LONG_BYTES = 512;

  private final WorkingSet workingSet;

  Answers(WorkingSet workingSet) {
    this.workingSet = workingSet;
  }

  /** Whether a command is the one that first had its key. */
  static boolean isCopy(Command command, CommandRecord first) {
    if (first.hasReason() && !first.getReason().equals(command.getActor().getReason())) {
      return false;
    }
    // A part of a file, unlike the first of a file of bids, need not have all its rows.
    if (command.hasFile() && !command.hasClientBids() && !first.getAsSent().isEmpty()) {
      return first.getAsSent().equals(command.getAsSent());
    }
    return first.getDigest().equals(CommandDigest.of(command))
        || (!first.getAsSent().isEmpty() && first.getAsSent().equals(command.getAsSent()));
  }

  /** Returns the size of the record. */
  int put(Keys key, Command command, Result result) {
    var record = CommandRecord.newBuilder().setDigest(CommandDigest.of(command));
    var rest = result.toBuilder();
    var bulk = Result.newBuilder();
    if (workingSet.shard.features().knowsRequestsAsSent()) {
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
      if (workingSet.records.find(bulkKey, Result.parser()) == null) {
        workingSet.records.put(bulkKey, bulk.build());
        workingSet.storedBytes.add(
            command.getActor().getHouse(), command.getSale(), bulk.build().getSerializedSize());
      }
    }
    CommandRecord built = record.setResult(rest.build().toByteString()).build();
    workingSet.records.put(key, built);
    workingSet.storedBytes.add(
        command.getActor().getHouse(), command.getSale(), built.getSerializedSize());
    return built.getSerializedSize();
  }

  /** Answers are kept for good, so a program that loops could otherwise fill the disk. */
  boolean isOverAllowance(Command command) {
    return workingSet.shard.features().capsStoredAnswers() && used(command) >= ALLOWANCE_BYTES;
  }

  void countAgainstAllowance(Command command, int bytes) {
    if (workingSet.shard.features().capsStoredAnswers()) {
      long used = used(command) + OVERHEAD_BYTES + bytes;
      workingSet.records.put(sender(command), StaffRecord.newBuilder().setBytes(used).build());
    }
  }

  private long used(Command command) {
    StaffRecord record = workingSet.records.find(sender(command), StaffRecord.parser());
    return record == null ? 0 : record.getBytes();
  }

  private static Keys sender(Command command) {
    return Keys.staff(command.getSale(), command.getActor().getSubject());
  }

  /** The bytes that were first given. */
  ByteString of(String sale, CommandRecord record) {
    if (record.getBulk().isEmpty()) {
      return record.getResult();
    }
    return Records.parse(record.getResult().toByteArray(), Result.parser()).toBuilder()
        .mergeFrom(workingSet.records.get(Keys.bulk(sale, record.getBulk()), Result.parser()))
        .build()
        .toByteString();
  }
}
