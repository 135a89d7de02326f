package lockstep;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import gavel.ports.Release;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Change;
import gavel.protocol.disk.Batch;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;

/**
 * Gives recorded logs to two builds, held to the previous format, and prints the first difference
 * in each. It takes the two builds' folders of classes and jars, and then the files of logs.
 */
public final class TwoBuilds {
  private static final int FORMAT = Release.PREVIOUS_FORMAT;
  private static final Map<String, Long> COUNTS = new TreeMap<>();

  private record Entry(long token, Batch batch) {}

  private static final class Machine {
    final Map<byte[], byte[]> writes = new TreeMap<>(Arrays::compareUnsigned);
    final BiFunction<Long, byte[], List<byte[]>> rules;

    @SuppressWarnings("unchecked") // The builds share only the JDK's types.
    Machine(ClassLoader build, String kind) throws ReflectiveOperationException {
      var make = build.loadClass("lockstep.NewMachine").getConstructor(String.class, Map.class);
      rules = (BiFunction<Long, byte[], List<byte[]>>) make.newInstance(kind, writes);
    }

    List<ByteString> apply(Entry entry) {
      writes.clear();
      try {
        var answers = rules.apply(entry.token, entry.batch.toByteArray());
        return answers.stream().map(ByteString::copyFrom).toList();
      } catch (RuntimeException e) {
        return List.of(ByteString.copyFromUtf8("threw " + e));
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    ClassLoader old = loader(arguments[0]);
    ClassLoader now = loader(arguments[1]);
    Set<Integer> seen = new HashSet<>();
    for (String file : Arrays.copyOfRange(arguments, 2, arguments.length)) {
      try (var in = new DataInputStream(new BufferedInputStream(new FileInputStream(file)))) {
        while (in.available() > 0) {
          String test = in.readUTF();
          boolean ofDirectory = in.readBoolean();
          List<Entry> log = new ArrayList<>();
          for (int left = in.readInt(); left > 0; left--) {
            long token = in.readLong();
            Batch batch = Batch.parseDelimitedFrom(in);
            Batch.parseDelimitedFrom(in);
            log.add(new Entry(token, heldBack(batch, ofDirectory)));
          }
          in.readLong();
          if (seen.add(log.hashCode())) {
            String kind = ofDirectory ? "directory" : "auction";
            compare(test, kind, log, new Machine(old, kind), new Machine(now, kind));
          }
        }
      }
    }
    COUNTS.forEach((what, count) -> System.out.println("= " + count + " " + what));
  }

  /** Only a bid is logged with fields that are newer than its shard's format. */
  private static Batch heldBack(Batch batch, boolean ofDirectory) throws IOException {
    var held = Batch.parseFrom(without(batch.toByteString(), batch)).toBuilder().clearCommands();
    for (ByteString command : batch.getCommandsList()) {
      Message type = ofDirectory ? Change.getDefaultInstance() : Command.getDefaultInstance();
      Message read = parsed(type.getParserForType(), command);
      boolean isBid = read instanceof Command it && it.hasBid();
      ByteString kept = isBid ? command : without(command, type);
      held.addCommands(ofDirectory ? withoutAgreement(kept) : withoutStep(kept));
    }
    return held.build();
  }

  private static ByteString without(ByteString bytes, Message type) {
    return Release.withoutFieldsAfter(FORMAT, bytes, type.getDescriptorForType());
  }

  private static ByteString withoutStep(ByteString bytes) {
    Command command = parsed(Command.parser(), bytes);
    if (command == null || command.getOwner().getUpgrade() <= FORMAT) {
      return bytes;
    }
    var step = command.getOwner().toBuilder().setUpgrade(FORMAT);
    return command.toBuilder().setOwner(step).build().toByteString();
  }

  private static ByteString withoutAgreement(ByteString bytes) throws IOException {
    var change = Change.parseFrom(bytes).toBuilder();
    if (change.getAgree() > FORMAT) {
      change.setAgree(FORMAT);
    } else if (change.getPolicy().getFormat() > FORMAT) {
      change.getPolicyBuilder().setFormat(FORMAT);
    }
    return change.build().toByteString();
  }

  private static void compare(String test, String kind, List<Entry> log, Machine old, Machine now) {
    COUNTS.merge(kind + " logs", 1L, Long::sum);
    for (Entry entry : log) {
      COUNTS.merge(kind + " commands", (long) entry.batch.getCommandsCount(), Long::sum);
      List<String> differences = new ArrayList<>();
      List<ByteString> was = old.apply(entry);
      List<ByteString> is = now.apply(entry);
      if (!was.equals(is)) {
        differences.add("was " + show(Result.parser(), was));
        differences.add("is  " + show(Result.parser(), is));
      }
      Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
      keys.addAll(old.writes.keySet());
      keys.addAll(now.writes.keySet());
      for (byte[] key : keys) {
        byte[] before = row(old, key);
        byte[] after = row(now, key);
        if (!Arrays.equals(before, after)) {
          differences.add("row " + TextFormat.escapeBytes(key) + " was " + show(before));
          differences.add("row " + TextFormat.escapeBytes(key) + " is  " + show(after));
        }
      }
      if (!differences.isEmpty()) {
        Parser<? extends Message> type = kind.equals("auction") ? Command.parser() : Change.parser();
        System.out.printf("! %s%n  %.1500s%n", test, show(type, entry.batch.getCommandsList()));
        differences.stream().limit(8).forEach(it -> System.out.printf("  %.1500s%n", it));
        COUNTS.merge("logs that differ", 1L, Long::sum);
        return;
      }
    }
  }

  private static byte[] row(Machine machine, byte[] key) {
    try {
      var get = machine.rules.getClass().getMethod("get", byte[].class);
      return (byte[]) get.invoke(machine.rules, (Object) key);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String show(byte[] row) {
    try {
      return row == null ? "absent" : UnknownFieldSet.parseFrom(row).toString().replaceAll("\\s+", " ");
    } catch (InvalidProtocolBufferException _) {
      return TextFormat.escapeBytes(row);
    }
  }

  private static String show(Parser<? extends Message> type, List<ByteString> messages) {
    var shown = new StringBuilder();
    for (ByteString bytes : messages) {
      Message message = parsed(type, bytes);
      shown.append('[').append(message == null ? TextFormat.escapeBytes(bytes) : message).append(']');
    }
    return shown.toString().replaceAll("\\s+", " ");
  }

  private static <M> M parsed(Parser<M> type, ByteString bytes) {
    try {
      return type.parseFrom(bytes);
    } catch (InvalidProtocolBufferException _) {
      return null;
    }
  }

  private static ClassLoader loader(String folder) throws IOException {
    List<URL> urls = new ArrayList<>();
    try (var files = Files.list(Path.of(folder))) {
      for (File file : files.map(Path::toFile).toList()) {
        urls.add(file.toURI().toURL());
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }
}
