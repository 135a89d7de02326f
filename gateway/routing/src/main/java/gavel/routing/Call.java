package gavel.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.ports.Link;
import gavel.ports.Release;
import gavel.ports.StateMachine;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Query;
import gavel.protocol.bids.FlatBid;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Topic;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request, from when the gateway makes it until it has an outcome. */
final class Call {
  enum Kind {
    COMMAND,
    QUERY,
    WATCH
  }

  /** Hears a call's outcome. */
  interface Ending {
    void ended(Call call, Outcome<ByteString> outcome);
  }

  /** A request's id is its call's serial and then this many bits that count its forwardings. */
  static final int FORWARDING_BITS = 16;

  /** In an earlier format, staff's command would wait for the end that its own date holds open. */
  static final int DATES_STAFF = 6;

  final Kind kind;
  final String sale;
  private Ending ending;
  final ByteString bytes;
  private final Topic topic;

  /** The house for which to place the sale if it has no shard, or null not to. */
  @Nullable String house;

  /** With that, the sale's own home, if it has one. */
  List<String> home = List.of();

  /** And the salt that the house gets, if this is its first sale. */
  String salt = "";

  /** Whose it is, so that callers can take turns. */
  String caller = "";

  Share share = Share.UNKNOWN;

  /** Whether it is a command that must not lose by being delayed. */
  boolean isBid;

  /** Whether it is staff's command, which counts as a bid only from {@link #DATES_STAFF} on. */
  boolean isStaffs;

  /** For a bid, when it reached the lane. */
  Reading reading = Reading.NONE;

  /** For a watch, as in {@link CatchUps}: whether it asks, and whether the owner did so. */
  boolean asksToCatchUp;

  boolean caughtUp;

  /** Whether it is a query that may wait for others, in {@link ReadBatches}. */
  boolean isBatched;

  long serial;

  /** When its request was read. The lane's timeout runs from then. */
  long cameAt;

  /** Whether the lane's own queues have used up much of that timeout. */
  boolean delayed;

  Window.Place place = Window.Place.OUTSIDE;
  boolean finished;
  @Nullable ShardRoute shard;

  /** The first of its sale's {@link Locator} attempts that was sent after this call was made. */
  long firstLookup;

  int forwardings;

  /** Where the latest forwarding went, until that is answered with a refusal. */
  @Nullable Link link;

  /** The token under which the latest forwarding was sent. */
  long fencingToken;

  /** Some forwarding before the latest may have been appended. */
  boolean earlierInDoubt;

  /** Of a watch: only clients with no token want it. */
  boolean isForStrangers;

  Call(Kind kind, String sale, ByteString bytes, Ending ending) {
    this(kind, sale, bytes, Topic.getDefaultInstance(), ending);
  }

  Call(Topic topic, Ending ending) {
    this(Kind.WATCH, topic.getSale(), ByteString.EMPTY, topic, ending);
  }

  private Call(Kind kind, String sale, ByteString bytes, Topic topic, Ending ending) {
    this.kind = kind;
    this.sale = sale;
    this.bytes = bytes;
    this.topic = topic;
    this.ending = ending;
  }

  /** Only the first outcome is heard: a bid can go on after its bidder has been sent elsewhere. */
  void end(Outcome<ByteString> outcome) {
    Ending once = ending;
    ending = (_, _) -> {};
    once.ended(this, outcome);
  }

  int size() {
    return bytes.size();
  }

  /** A long command, whose refusal says nothing of the owner's room for bids. */
  boolean isBulk() {
    return kind == Kind.COMMAND && size() >= StateMachine.BULK_COMMAND_BYTES;
  }

  boolean isFlat() {
    return isBid && FlatBid.is(bytes);
  }

  /** Whether a release of this format would skip a part. A flat bid's may be skipped. */
  boolean isNewerThan(int format) {
    if (format >= Release.FORMAT || isFlat()) {
      return false;
    }
    return kind == Kind.COMMAND
        ? Release.formatOf(bytes, Command.getDescriptor()) > format
        : Release.formatOf(bytes, Query.getDescriptor()) > format
            || queryKind() >= Release.firstFieldAfter(format);
  }

  /** Kinds are numbered as fields are. */
  private int queryKind() {
    try {
      return Query.parseFrom(bytes).getKindValue();
    } catch (InvalidProtocolBufferException _) {
      return 0;
    }
  }

  /** The id of its latest forwarding. */
  long requestId() {
    return serial << FORWARDING_BITS | forwardings;
  }

  /** A request for this call alone. A flat bid goes so to a shard that is still in format 3. */
  Request.Builder request() {
    return switch (kind) {
      case COMMAND ->
          Request.newBuilder()
              .setCommand(isFlat() ? FlatBid.read(bytes).toCommand().toByteString() : bytes);
      case QUERY -> Request.newBuilder().setQuery(bytes);
      case WATCH ->
          Request.newBuilder()
              .setWatch(topic)
              .setForStrangers(isForStrangers)
              .setCatchUp(asksToCatchUp);
    };
  }

  /** Whether it would be untrue to tell the caller that nothing was recorded. */
  boolean inDoubt() {
    return kind == Kind.COMMAND && (earlierInDoubt || link != null);
  }
}
