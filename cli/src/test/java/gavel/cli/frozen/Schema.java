package gavel.cli.frozen;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import gavel.ports.Release;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.store.FileCells;
import gavel.protocol.auction.store.HouseBytes;
import gavel.protocol.auction.store.Lowerings;
import gavel.protocol.auction.store.Postponement;
import gavel.protocol.auction.store.ShardRecord;
import gavel.protocol.directory.Change;
import gavel.protocol.disk.Batch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The Protobuf fields of what one format logs and stores. */
record Schema(int format) {
  private static final List<Descriptor> LOGGED =
      List.of(Batch.getDescriptor(), Command.getDescriptor(), Change.getDescriptor());

  private static final Set<Descriptor> ROWS_FROM_FORMAT_5 =
      Set.of(
          FileCells.getDescriptor(),
          Postponement.getDescriptor(),
          Lowerings.getDescriptor(),
          HouseBytes.getDescriptor());

  boolean has(FieldDescriptor field) {
    return field.getNumber() < Release.firstFieldAfter(format);
  }

  /** One line for each field of an entry, a command or a row, less those of later formats. */
  List<String> lines() {
    List<Descriptor> rows = ShardRecord.getDescriptor().getFile().getMessageTypes();
    Set<FieldDescriptor> found = new HashSet<>();
    Stream.concat(
            LOGGED.stream(),
            rows.stream().filter(row -> format >= 5 || !ROWS_FROM_FORMAT_5.contains(row)))
        .forEach(message -> collect(message, found));
    return found.stream().map(this::line).sorted().toList();
  }

  private String line(FieldDescriptor field) {
    Object type =
        switch (field.getJavaType()) {
          case MESSAGE -> field.getMessageType().getFullName();
          case ENUM ->
              field.getEnumType().getValues().stream()
                  .filter(it -> it.getNumber() < Release.firstFieldAfter(format))
                  .map(it -> it.getName() + "=" + it.getNumber())
                  .toList();
          default -> field.getType();
        };
    String count = field.isRepeated() ? "repeated " : field.hasPresence() ? "optional " : "";
    return field.getFullName() + " = " + field.getNumber() + ": " + count + type;
  }

  private void collect(Descriptor message, Set<FieldDescriptor> found) {
    for (FieldDescriptor field : message.getFields()) {
      if (has(field)
          && found.add(field)
          && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        collect(field.getMessageType(), found);
      }
    }
  }

  /** The full names of the fields and enum values that are set in a value, at any depth. */
  static Stream<String> usedBy(Object value) {
    return switch (value) {
      case Message message ->
          message.getAllFields().entrySet().stream()
              .flatMap(
                  it -> Stream.concat(Stream.of(it.getKey().getFullName()), usedBy(it.getValue())));
      case List<?> list -> list.stream().flatMap(Schema::usedBy);
      case EnumValueDescriptor constant -> Stream.of(constant.getFullName());
      default -> Stream.empty();
    };
  }
}
