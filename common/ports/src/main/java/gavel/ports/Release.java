package gavel.ports;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/** What sets this release apart from the previous one, which alone may run beside it. */
public final class Release {
  /**
   * The newest format of records and rules that this release knows. It is frozen: a new command or
   * field, or another result of an old one, needs the next format. See journal/rule-formats.md.
   */
  public static final int FORMAT = 4;

  public static final String PREVIOUS = "0.4.0";
  public static final int PREVIOUS_FORMAT = 3;

  /** In every message, the fields from this number up came with {@link #FORMAT}. */
  public static final int FIRST_NEW_FIELD = 500;

  /** As in protobuf's own parser. */
  private static final int MAX_DEPTH = 100;

  private Release() {}

  /** The older of the two formats, unless the encoded message has a new field at any depth. */
  public static int formatOf(ByteString message, Descriptor type) {
    return withoutNewFields(message, type).size() < message.size() ? FORMAT : PREVIOUS_FORMAT;
  }

  /**
   * Leaves the new fields out of an encoded message, unless it cannot be decoded. Every bid comes
   * this way during an upgrade, so it skims the tags and uses no reflection.
   */
  public static ByteString withoutNewFields(ByteString message, Descriptor type) {
    try {
      return withoutNewFields(message, type, 0);
    } catch (IOException _) {
      return message;
    }
  }

  private static ByteString withoutNewFields(ByteString message, Descriptor type, int depth)
      throws IOException {
    CodedInputStream in = message.newCodedInput();
    in.enableAliasing(true);
    ByteString done = ByteString.EMPTY;
    int rest = 0;
    while (!in.isAtEnd()) {
      int start = in.getTotalBytesRead();
      int tag = in.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      ByteString replacement = null;
      if (field != null && field.getNumber() >= FIRST_NEW_FIELD) {
        in.skipField(tag);
        replacement = ByteString.EMPTY;
      } else if (field != null && holdsAMessage(field, tag) && depth < MAX_DEPTH) {
        ByteString whole = in.readBytes();
        ByteString kept = withoutNewFields(whole, field.getMessageType(), depth + 1);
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
