package gavel.storage.archive;

import com.google.protobuf.ByteString;
import gavel.ports.ObjectStore;
import java.io.IOException;
import java.util.List;

/** Keeps each object in one of {@link Envelopes}. */
final class EncryptedStore implements ObjectStore {
  private final ObjectStore store;
  private final Envelopes envelopes;

  /** The first secret is used, and all are accepted. */
  EncryptedStore(ObjectStore store, List<String> secrets) {
    this.store = store;
    envelopes = new Envelopes(secrets);
  }

  @Override
  public boolean create(String name, ByteString content) throws IOException {
    return store.create(name, envelopes.seal(name, content));
  }

  @Override
  public ByteString get(String name) throws IOException {
    return envelopes.open(name, store.get(name).toByteArray());
  }

  @Override
  public void prepare() throws IOException {
    store.prepare();
  }

  @Override
  public List<String> list(String prefix, String after, int most) throws IOException {
    return store.list(prefix, after, most);
  }

  @Override
  public void deleteUnfinished(String prefix, long beforeMillis) throws IOException {
    store.deleteUnfinished(prefix, beforeMillis);
  }

  @Override
  public void delete(String name) throws IOException {
    store.delete(name);
  }

  @Override
  public boolean has(String name) throws IOException {
    return store.has(name);
  }
}
