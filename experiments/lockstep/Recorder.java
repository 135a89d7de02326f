package lockstep;

import gavel.ports.Store;
import gavel.protocol.disk.Batch;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/** Saves the first entries that each empty store is given, as a RecordedLog without its results. */
public final class Recorder {
  private static final int BYTES_A_LOG = 200_000;
  private static final int LOGS_A_TEST = 200;
  private static final Map<Store, Recorder> BY_STORE = new WeakHashMap<>();
  private static final Map<String, Integer> COUNTS = new HashMap<>();
  private static final List<Recorder> KEPT = new ArrayList<>();

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(Recorder::save));
  }

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final String origin;
  private final boolean ofDirectory;
  private boolean on = true;
  private int entries;

  private Recorder(Store store, boolean ofDirectory) {
    this.ofDirectory = ofDirectory;
    origin =
        StackWalker.getInstance()
            .walk(all -> all.filter(it -> it.getClassName().matches("gavel.*Test")).reduce((_, b) -> b))
            .map(it -> it.getClassName().replaceAll(".*\\.", "") + "." + it.getMethodName())
            .orElse("a simulated run");
    store.scan(new byte[] {1}, new byte[] {-1, -1}, (_, _) -> on = false);
    on = on && COUNTS.merge(origin + ofDirectory, 1, Integer::sum) <= LOGS_A_TEST && KEPT.add(this);
  }

  public static synchronized Recorder of(Store store, boolean ofDirectory) {
    return BY_STORE.computeIfAbsent(store, _ -> new Recorder(store, ofDirectory));
  }

  public void add(long token, Batch batch) {
    on = on && bytes.size() + batch.getSerializedSize() < BYTES_A_LOG;
    if (on) {
      try (var out = new DataOutputStream(bytes)) {
        out.writeLong(token);
        batch.writeDelimitedTo(out);
        Batch.getDefaultInstance().writeDelimitedTo(out);
        entries++;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static void save() {
    Path file = Path.of(System.getProperty("recordings"), "" + ProcessHandle.current().pid());
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (Recorder log : KEPT) {
        out.writeUTF(log.origin);
        out.writeBoolean(log.ofDirectory);
        out.writeInt(log.entries);
        log.bytes.writeTo(out);
        out.writeLong(0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
