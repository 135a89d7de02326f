package gavel.ledger.owning;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.ledger.proposing.Completion;
import gavel.ports.Loop;
import gavel.protocol.auction.BidderSpec;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.ImportStep;
import gavel.protocol.auction.PutBidders;
import gavel.protocol.auction.RegistrationStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.house.Profile;
import gavel.protocol.wire.Reply.Status;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Confirms a command that shuts a bidder out of a sale, removes their name or email, or changes
 * their profile, only once a restore from the archive would have it. It takes effect at once.
 */
public final class ArchivedAnswers {
  private static final int KEPT_REQUESTS = 4096;

  /** The steps of an import share one. */
  private record RequestId(String sale, String sender, String key, ByteString digest) {}

  private record Held(long index, ByteString result, Completion answer) {}

  private final Loop loop;
  private final LongSupplier applied;
  private final LongSupplier archived;

  /**
   * The entry that each must wait for, or 0 for an import that has withdrawn nothing. A retry logs
   * another, and waiting for that one would never end with a slow store.
   */
  private final SequencedMap<RequestId, Long> entries = new LinkedHashMap<>();

  private final Set<Held> held = new LinkedHashSet<>();

  ArchivedAnswers(Loop loop, LongSupplier applied, LongSupplier archived) {
    this.loop = loop;
    this.applied = applied;
    this.archived = archived;
  }

  public Completion of(ByteString command, long patienceMillis, Completion answer) {
    long deadline = loop.millis() + patienceMillis;
    return (status, result) -> {
      long reached = archived.getAsLong();
      long index =
          status == Status.OK && applied.getAsLong() > reached ? awaited(command, result) : 0;
      if (index <= reached) {
        answer.give(status, result);
        return;
      }
      var waiting = new Held(index, result, answer);
      held.add(waiting);
      loop.schedule(
          Math.max(0, deadline - loop.millis()) * 1_000_000,
          () -> end(waiting, Status.OK, AuctionMachine.UNARCHIVED));
    };
  }

  void release() {
    if (!held.isEmpty()) {
      long reached = archived.getAsLong();
      held.stream()
          .filter(it -> it.index <= reached)
          .toList()
          .forEach(it -> end(it, Status.OK, it.result));
    }
  }

  void abandon() {
    List.copyOf(held).forEach(it -> end(it, Status.UNKNOWN, ByteString.EMPTY));
  }

  private void end(Held waiting, Status status, ByteString result) {
    if (held.remove(waiting)) {
      waiting.answer.give(status, result);
    }
  }

  private long awaited(ByteString command, ByteString result) {
    try {
      Command parsed = Command.parseFrom(command);
      boolean ofBidders =
          parsed.hasSaveProfile()
              || parsed.hasPutBidder()
              || parsed.hasPutBidders()
              || parsed.getImportStep().hasBidders();
      return ofBidders ? awaited(parsed, Result.parseFrom(result)) : 0;
    } catch (InvalidProtocolBufferException _) {
      // It was refused.
      return 0;
    }
  }

  /** An import waits unless this owner has seen all of its rows. */
  private long awaited(Command command, Result result) {
    ImportStep step = command.getImportStep();
    var id =
        new RequestId(
            command.getSale(), command.getActor().getSubject(), command.getKey(), step.getDigest());
    if (entries.size() > KEPT_REQUESTS) {
      entries.pollFirstEntry();
    }
    if (result.hasProgress()) {
      if (withdraws(step.getBidders())) {
        entries.remove(id);
      } else if (result.getProgress().getNext() == 1) {
        entries.put(id, 0L);
      }
      return 0;
    }
    boolean mayWithdraw =
        step.hasBidders()
            || mayWithdraw(result.getProfile())
            || withdraws(command.getPutBidder())
            || withdraws(command.getPutBidders());
    return mayWithdraw && !result.hasRefusal() && !result.getImported().getDryRun()
        ? entries.computeIfAbsent(id, _ -> applied.getAsLong())
        : 0;
  }

  /** A first save can take nothing away but the notices that are sent by default. */
  private static boolean mayWithdraw(Profile saved) {
    return saved.getRevision() > 1 || (saved.hasEmailNotices() && !saved.getEmailNotices());
  }

  private static boolean withdraws(PutBidders list) {
    return list.getBiddersList().stream().anyMatch(ArchivedAnswers::withdraws);
  }

  private static boolean withdraws(BidderSpec bidder) {
    return bidder.getStatus() == RegistrationStatus.DECLINED
        || (!bidder.getCreate()
            && (bidder.getStatus() == RegistrationStatus.PENDING
                || bidder.getClearName()
                || bidder.getClearEmail()));
  }
}
