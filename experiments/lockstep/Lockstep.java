package lockstep;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import gavel.ports.MemoryStore;
import gavel.ports.Store;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import gavel.protocol.directory.Change;
import gavel.protocol.disk.Batch;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** The old machine's store. It repeats each entry on the new build, and reports what differs. */
public final class Lockstep implements Store {
  private static final ClassLoader NEW_BUILD = loader(System.getProperty("new.build"));
  private static final Map<String, Long> COUNTS = new ConcurrentSkipListMap<>();
  private static final PrintStream REPORT;

  static {
    try {
      REPORT = new PrintStream(new FileOutputStream(System.getProperty("report"), true));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runnable summary = () -> COUNTS.forEach((what, n) -> REPORT.println("= " + n + " " + what));
    Runtime.getRuntime().addShutdownHook(new Thread(summary));
  }

  private final String kind;
  private final Store store;
  private final MemoryStore before = new MemoryStore();
  private final Map<byte[], byte[]> oldWrites = new TreeMap<>(Arrays::compareUnsigned);
  private final Map<byte[], byte[]> newWrites = new TreeMap<>(Arrays::compareUnsigned);
  private final BiFunction<Long, byte[], List<byte[]>> machine;
  private boolean diverged;

  @SuppressWarnings("unchecked") // The two builds share only the JDK's types.
  public Lockstep(String kind, Store store) {
    this.kind = kind;
    this.store = store;
    store.scan(new byte[] {1}, new byte[] {-1, -1}, (key, value) -> newWrites.put(key, value) == null);
    newWrites.forEach(before::put);
    try {
      var constructor = NEW_BUILD.loadClass("lockstep.NewMachine").getConstructors()[0];
      machine = (BiFunction<Long, byte[], List<byte[]>>) constructor.newInstance(kind, newWrites);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  public List<ByteString> check(long token, Batch batch, int format, List<ByteString> answers) {
    if (diverged) {
      return answers;
    }
    List<byte[]> newAnswers = machine.apply(token, batch.toByteArray());
    COUNTS.merge(kind + " commands in format " + format, (long) answers.size(), Long::sum);
    for (int i = 0; i < answers.size(); i++) {
      byte[] old = answers.get(i).toByteArray();
      compare("answer", () -> "", batch, Result.parser(), old, newAnswers.get(i));
    }
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    keys.addAll(oldWrites.keySet());
    keys.addAll(newWrites.keySet());
    for (byte[] key : keys) {
      byte[] was = before.get(key);
      byte[] old = oldWrites.getOrDefault(key, was);
      var parser = UnknownFieldSet.getDefaultInstance().getParserForType();
      Supplier<String> name = () -> TextFormat.escapeBytes(key);
      diverged |= compare("row of table " + key[0], name, batch, parser, old, newWrites.getOrDefault(key, was));
      if (old == null) {
        before.delete(key);
      } else {
        before.put(key, old);
      }
    }
    oldWrites.clear();
    newWrites.clear();
    return answers;
  }

  private boolean compare(
      String what, Supplier<String> name, Batch batch, Parser<?> parser, byte[] old, byte[] now) {
    if (Arrays.equals(old, now)) {
      return false;
    }
    Parser<? extends Message> commands = kind.equals("auction") ? Command.parser() : Change.parser();
    if (COUNTS.merge("DIFFERENT: " + kind + " " + what, 1L, Long::sum) <= 20) {
      var entry = batch.getCommandsList().stream().map(it -> show(commands, it.toByteArray()));
      REPORT.printf(
          "%s %s after %s%n  old %s%n  new %s%n",
          what, name.get(), entry.toList(), show(parser, old), show(parser, now));
    }
    return true;
  }

  private static String show(Parser<?> parser, byte[] bytes) {
    try {
      return bytes == null ? "none" : parser.parseFrom(bytes).toString().replaceAll("\\s+", " ");
    } catch (InvalidProtocolBufferException _) {
      return TextFormat.escapeBytes(bytes);
    }
  }

  private static ClassLoader loader(String classPath) {
    try {
      List<URL> urls = new ArrayList<>();
      for (String path : classPath.split(":")) {
        urls.add(Path.of(path).toUri().toURL());
      }
      return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    oldWrites.put(key, value);
    store.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    oldWrites.put(key, null);
    store.delete(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, Visitor visitor) {
    store.scan(from, to, visitor);
  }
}
