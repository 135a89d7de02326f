package gavel.ports;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import gavel.protocol.directory.Ask;
import java.io.IOException;

/** What sets this release apart from the previous one, which alone may run beside it. */
public final class Release {
  /**
   * The newest format of records and rules that this release knows. Once that is released, a new
   * command or field, or another result of an old one, needs the next. A feature names the format
   * that it came with, and never this. See journal/rule-formats.md.
   */
  public static final int FORMAT = 7;

  public static final String PREVIOUS = "0.7.0";
  public static final int PREVIOUS_FORMAT = 6;

  /** An owner takes an older shard to this format ahead of any client's command. */
  public static final int OLDEST_SERVED_FORMAT = 3;

  /** As in protobuf's own parser. */
  private static final int MAX_DEPTH = 100;

  private Release() {}

  /** In every message, the fields from this number up came after this format. */
  public static int firstFieldAfter(int format) {
    return switch (format) {
      case 0, 1, 2, 3 -> 500;
      case 4 -> 1500;
      case 5 -> 2000;
      case 6 -> 3000;
      default -> Integer.MAX_VALUE;
    };
  }

  /** The oldest format in service that has all of an encoded message's fields, at any depth. */
  public static int formatOf(ByteString message, Descriptor type) {
    int format = OLDEST_SERVED_FORMAT;
    while (withoutFieldsAfter(format, message, type).size() < message.size()) {
      format++;
    }
    return format;
  }

  /** The oldest format whose directory would skip no part of a gateway's change. */
  public static int neededBy(Ask ask) {
    return ask.hasRevoke()
            || ask.hasChangeHouse()
            || ask.hasClaimIds()
            || ask.hasSetHome()
            || ask.hasReadHome()
        ? formatOf(ask.toByteString(), Ask.getDescriptor())
        : OLDEST_SERVED_FORMAT;
  }

  /**
   * Leaves the later fields out of an encoded message, unless it cannot be decoded. Every bid comes
   * this way during an upgrade, so it skims the tags and uses no reflection.
   */
  public static ByteString withoutFieldsAfter(int format, ByteString message, Descriptor type) {
    try {
      return withoutFieldsFrom(firstFieldAfter(format), message, type, 0);
    } catch (IOException _) {
      return message;
    }
  }

  private static ByteString withoutFieldsFrom(
      int first, ByteString message, Descriptor type, int depth) throws IOException {
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    ByteString done = ByteString.EMPTY;
    int rest = 0;
    while (!in.isAtEnd()) {
      int start = in.getTotalBytesRead();
      int tag = in.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      ByteString replacement = null;
      if (field != null && field.getNumber() >= first) {
        in.skipField(tag);
        replacement = ByteString.EMPTY;
      } else if (field != null && holdsAMessage(field, tag) && depth < MAX_DEPTH) {
        ByteString whole = in.readBytes();
        ByteString kept = withoutFieldsFrom(first, whole, field.getMessageType(), depth + 1);
        replacement = kept.size() < whole.size() ? asField(field.getNumber(), kept) : null;
      } else {
        in.skipField(tag);
      }
      if (replacement != null) {
        done = done.concat(message.substring(rest, start)).concat(replacement);
        rest = in.getTotalBytesRead();
      }
    }
    return rest == 0 ? message : done.concat(message.substring(rest));
  }

  private static boolean holdsAMessage(FieldDescriptor field, int tag) {
    return field.getType() == FieldDescriptor.Type.MESSAGE
        && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  private static ByteString asField(int number, ByteString value) throws IOException {
    byte[] field = new byte[CodedOutputStream.computeBytesSize(number, value)];
    CodedOutputStream.newInstance(field).writeBytes(number, value);
    return UnsafeByteOperations.unsafeWrap(field);
  }
}
