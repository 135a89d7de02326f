package gavel.auction.catalogue;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import gavel.auction.state.CommandDigest;
import gavel.auction.state.Records;
import gavel.auction.state.SizeLimits;
import gavel.ports.Release;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.ImportStep;
import gavel.protocol.auction.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Cuts a list of lots or bidders into commands that are each quick to apply. Send the first, and
 * then whichever one each answer's progress names, until an answer has no progress: that one is the
 * answer to the whole list. Any of them may be sent again at any time.
 */
public final class ImportSteps {

  private static final int PART_BYTES = 64 << 10;

  private ImportSteps() {}

  /**
   * The steps of a command that puts lots or bidders. A short list is its own only step, unless it
   * is from a file or must name its changes.
   */
  public static List<ByteString> of(Command whole) {
    return of(whole, SizeLimits.MAX_PART);
  }

  /** Likewise, with fewer rows in a step than the most that are allowed. */
  public static List<ByteString> of(Command whole, int partRows) {
    if (whole.hasPutLots()) {
      var blank = whole.getPutLots().toBuilder().clearLots().build();
      return of(
          whole,
          cut(whole.getPutLots().getLotsList(), partRows),
          (step, lots) -> step.setLots(blank.toBuilder().addAllLots(lots)));
    }
    var blank = whole.getPutBidders().toBuilder().clearBidders().build();
    return of(
        whole,
        cut(whole.getPutBidders().getBiddersList(), partRows),
        (step, bidders) -> step.setBidders(blank.toBuilder().addAllBidders(bidders)));
  }

  /** A file's steps, with how it was read. The sale keeps that in its answer. */
  public static List<ByteString> withReading(List<ByteString> steps, Reading reading) {
    Command.Builder last =
        Records.parse(steps.getLast().toByteArray(), Command.parser()).toBuilder();
    last.getImportStepBuilder().setReading(reading);
    var all = new ArrayList<>(steps);
    all.set(all.size() - 1, last.build().toByteString());
    return all;
  }

  /**
   * A step that only fetches the answer which the list's key has. If there is none it gets
   * progress, which names step 0 unless the list is being checked. No list has a step of its
   * number, so a ledger of any release begins nothing for it and leaves the key unused.
   */
  public static ByteString recall(Command whole) {
    var step =
        ImportStep.newBuilder().setDigest(CommandDigest.of(whole)).setNumber(Integer.MAX_VALUE);
    return whole.toBuilder()
        .clearBasedOn()
        .clearReadAt()
        .setImportStep(step)
        .build()
        .toByteString();
  }

  private static boolean needsSixth(Command whole) {
    return Release.formatOf(whole.toByteString(), Command.getDescriptor()) >= 6;
  }

  private static boolean namesChanges(Command whole) {
    return whole.getPutLots().getNameChanges() || whole.getPutBidders().getNameChanges();
  }

  private static <T> List<ByteString> of(
      Command whole, List<List<T>> parts, BiConsumer<ImportStep.Builder, List<T>> fill) {
    boolean fromFile = whole.getPutLots().hasFile() || whole.getPutBidders().getFromFile();
    if (parts.getFirst().isEmpty() || (parts.size() == 1 && !fromFile && !namesChanges(whole))) {
      return List.of(whole.toByteString());
    }
    var step =
        ImportStep.newBuilder()
            .setDigest(CommandDigest.of(whole))
            .setRows(parts.stream().mapToInt(List::size).sum());
    List<ByteString> steps = new ArrayList<>();
    for (int number = 0; number <= parts.size() + 1; number++) {
      boolean hasRows = number >= 1 && number <= parts.size();
      step.setNeedsSixth(number == 0 && needsSixth(whole));
      fill.accept(step.setNumber(number), hasRows ? parts.get(number - 1) : List.of());
      steps.add(whole.toBuilder().setImportStep(step).build().toByteString());
    }
    return steps;
  }

  private static <T extends MessageLite> List<List<T>> cut(List<T> rows, int partRows) {
    List<List<T>> parts = new ArrayList<>();
    int start = 0;
    long bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      if (i - start == partRows || bytes >= PART_BYTES) {
        parts.add(rows.subList(start, i));
        start = i;
        bytes = 0;
      }
      bytes += rows.get(i).getSerializedSize();
    }
    parts.add(rows.subList(start, rows.size()));
    return parts;
  }
}
