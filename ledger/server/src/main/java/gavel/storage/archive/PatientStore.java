package gavel.storage.archive;

import com.google.protobuf.ByteString;
import gavel.ports.Background;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store as a restore uses it: it repeats failed calls for a while, and fetches side by side. */
public final class PatientStore implements ObjectStore {
  private static final Logger LOG = LoggerFactory.getLogger(PatientStore.class);
  private static final Duration REST = Duration.ofMillis(200);

  private final ObjectStore store;
  private final Duration patience;

  public PatientStore(ObjectStore store, Duration patience) {
    this.store = store;
    this.patience = patience;
  }

  private <T> T insist(Background.Job<T> call) throws IOException {
    long deadline = System.nanoTime() + patience.toNanos();
    for (boolean first = true; ; first = false) {
      try {
        return call.run();
      } catch (IOException e) {
        if (e instanceof DamagedException || System.nanoTime() - deadline > 0) {
          throw e;
        }
        if (first) {
          LOG.atWarn().addKeyValue("cause", e).log("waiting for the archive");
        }
      }
      SideBySide.rest(REST);
    }
  }

  @Override
  public void prepare() throws IOException {
    store.prepare();
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    return insist(() -> store.create(name, content));
  }

  @Override
  public ByteString get(String name) throws IOException {
    return insist(() -> store.get(name));
  }

  @Override
  public List<ByteString> get(List<String> names) throws IOException {
    return SideBySide.run(
        names.stream().<Background.Job<ByteString>>map(name -> () -> get(name)).toList());
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    return insist(() -> store.list(prefix, after, most));
  }

  @Override
  public void delete(String name) throws IOException {
    store.delete(name);
  }
}
