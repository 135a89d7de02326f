package gavel.auction;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import gavel.auction.state.Code;
import gavel.ports.Release;
import gavel.protocol.auction.Command;
import java.util.List;

/**
 * Keeps replicas of two releases alike. A replica skips a field that it does not know, so every
 * replica skips the fields that are newer than its shard's format. A field's number tells when it
 * came.
 */
public final class Formats {
  /** The answer to a command that its shard's format cannot hold yet. Nothing was recorded. */
  public static final ByteString TOO_NEW =
      Code.UPGRADING
          .result("this request must wait until every ledger node and gateway has been upgraded")
          .toByteString();

  private static final int FIRST_OF_THIRD = 300;

  private Formats() {}

  /**
   * The oldest format in which a client's command may be logged. A bid never waits for an upgrade:
   * until then every replica ignores its new fields alike.
   */
  public static int neededBy(ByteString command) {
    int format = Release.formatOf(command, Command.getDescriptor());
    return format > Release.OLDEST_SERVED_FORMAT && parse(command).hasBid()
        ? Release.OLDEST_SERVED_FORMAT
        : format;
  }

  /** The format to which a command moves its shard, or 0. */
  public static int stepOf(ByteString command) {
    return parse(command).getOwner().getUpgrade();
  }

  /**
   * Decodes a logged command. It is read as its format's own release reads it, since an owner of
   * that release logged whatever a newer gateway sent.
   */
  static Command read(ByteString logged, int format) throws InvalidProtocolBufferException {
    Command command = Command.parseFrom(logged);
    // The step itself goes only to replicas that know the new format.
    int known = Math.max(format, command.getOwner().getUpgrade());
    if (known >= Release.FORMAT) {
      return command;
    }
    ByteString old = Release.withoutFieldsAfter(known, logged, Command.getDescriptor());
    if (old.size() == logged.size()) {
      return command;
    }
    // A bid has no digest, so it is spared the reflection.
    return command.hasBid()
        ? Command.parseFrom(old)
        : unknownFrom(Release.firstFieldAfter(known), command);
  }

  /** Likewise before format 3, except that the rules themselves ignore a bid's newer fields. */
  static Command beforeThird(Command command, int format) {
    return format >= 3 || command.hasBid() ? command : unknownFrom(FIRST_OF_THIRD, command);
  }

  /** Turns the fields from this number up into unknown ones, which digests still cover. */
  @SuppressWarnings("unchecked") // A builder builds its own type.
  private static <M extends Message> M unknownFrom(int first, M message) {
    Message.Builder known = message.toBuilder();
    Message.Builder newer = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getNumber() >= first) {
                known.clearField(field);
                newer.setField(field, value);
              } else {
                known.setField(field, valueUnknownFrom(first, value));
              }
            });
    try {
      var unknown = UnknownFieldSet.parseFrom(newer.build().toByteString());
      return (M) known.mergeUnknownFields(unknown).build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object valueUnknownFrom(int first, Object value) {
    return switch (value) {
      case Message message -> unknownFrom(first, message);
      case List<?> list -> list.stream().map(each -> valueUnknownFrom(first, each)).toList();
      default -> value;
    };
  }

  /** Every format refuses what cannot be decoded. */
  private static Command parse(ByteString command) {
    try {
      return Command.parseFrom(command);
    } catch (InvalidProtocolBufferException _) {
      return Command.getDefaultInstance();
    }
  }
}
