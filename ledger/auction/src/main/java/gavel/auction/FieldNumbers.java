package gavel.auction;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import gavel.protocol.auction.Command;
import java.io.IOException;
import java.util.BitSet;

/**
 * The numbers of the known fields and enum values in an encoded command, at any depth. Every bid is
 * looked at during an upgrade, so this skims the tags and builds no message.
 */
final class FieldNumbers {
  /** As in protobuf's own parser. */
  private static final int MAX_DEPTH = 100;

  private final BitSet numbers = new BitSet();
  private boolean bid;

  private FieldNumbers() {}

  static FieldNumbers of(ByteString command) {
    var found = new FieldNumbers();
    try {
      found.skim(command.newCodedInput(), Command.getDescriptor(), 0);
      return found;
    } catch (IOException _) {
      // Every format refuses what cannot be decoded.
      return new FieldNumbers();
    }
  }

  boolean isBid() {
    return bid;
  }

  int highest() {
    return numbers.length() - 1;
  }

  int highestBelow(int limit) {
    return numbers.previousSetBit(limit - 1);
  }

  private void skim(CodedInputStream in, Descriptor type, int depth) throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null) {
        in.skipField(tag);
        continue;
      }
      numbers.set(field.getNumber());
      bid |= depth == 0 && field.getNumber() == Command.BID_FIELD_NUMBER;
      boolean plain = WireFormat.getTagWireType(tag) == field.getLiteType().getWireType();
      if (plain && field.getType() == FieldDescriptor.Type.MESSAGE && depth < MAX_DEPTH) {
        int outer = in.pushLimit(in.readRawVarint32());
        skim(in, field.getMessageType(), depth + 1);
        in.popLimit(outer);
      } else if (plain && field.getType() == FieldDescriptor.Type.ENUM) {
        var value = field.getEnumType().findValueByNumber(in.readEnum());
        numbers.set(value == null ? 0 : value.getNumber());
      } else {
        in.skipField(tag);
      }
    }
  }
}
