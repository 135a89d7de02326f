package gavel.auction;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import gavel.protocol.auction.Command;
import java.util.List;

/**
 * Says which format a command needs. A replica skips a field that it does not know, and would then
 * differ from the others for good. A field's or enum value's number tells when it came: 50 to 299
 * with format 2, 300 to 499 with format 3, and 500 or more with format 4.
 */
public final class Formats {
  /** The answer to a command that its shard's format cannot hold yet. Nothing was recorded. */
  public static final ByteString TOO_NEW =
      Code.UPGRADING
          .result("this request must wait until every ledger node has been upgraded")
          .toByteString();

  private static final int FIRST_OF_SECOND = 50;
  private static final int FIRST_OF_THIRD = 300;
  private static final int FIRST_OF_FOURTH = 500;

  private Formats() {}

  /** The oldest format whose every replica understands all of a client's command. */
  public static int neededBy(ByteString command) {
    // Every replica of an older format ignores a bid's total and date, and bids must not wait for
    // an upgrade.
    return neededByValue(
        parse(command).toBuilder().clearMaxTotal().clearMadeAt().clearMadeAgo().build());
  }

  /** The format to which a command moves its shard, or 0. */
  public static int stepOf(ByteString command) {
    return parse(command).getOwner().getUpgrade();
  }

  /**
   * A command as a replica that predates format 3 reads it. Such an owner logs whatever a newer
   * gateway sends. The newer fields stay as unknown ones, since digests cover those.
   */
  @SuppressWarnings("unchecked") // A builder builds its own type.
  static <M extends Message> M beforeThird(M message) {
    Message.Builder known = message.toBuilder();
    Message.Builder newer = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (field.getNumber() >= FIRST_OF_THIRD) {
                known.clearField(field);
                newer.setField(field, value);
              } else {
                known.setField(field, valueBeforeThird(value));
              }
            });
    try {
      var unknown = UnknownFieldSet.parseFrom(newer.build().toByteString());
      return (M) known.mergeUnknownFields(unknown).build();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object valueBeforeThird(Object value) {
    return switch (value) {
      case Message message -> beforeThird(message);
      case List<?> list -> list.stream().map(Formats::valueBeforeThird).toList();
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

  private static int neededByValue(Object value) {
    return switch (value) {
      case Message message ->
          message.getAllFields().entrySet().stream()
              .mapToInt(
                  field ->
                      Math.max(
                          ofNumber(field.getKey().getNumber()), neededByValue(field.getValue())))
              .max()
              .orElse(1);
      case List<?> list -> list.stream().mapToInt(Formats::neededByValue).max().orElse(1);
      case EnumValueDescriptor constant -> ofNumber(constant.getNumber());
      default -> 1;
    };
  }

  private static int ofNumber(int number) {
    if (number >= FIRST_OF_FOURTH) {
      return 4;
    }
    return number >= FIRST_OF_THIRD ? 3 : number >= FIRST_OF_SECOND ? 2 : 1;
  }
}
