package gavel.storage.archive;

import gavel.files.Draft;
import gavel.ledger.archive.ColdStore;
import gavel.ports.Deadlines;
import gavel.ports.ObjectStore;
import gavel.transport.Derivation;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.ServiceLoader;

/** Opens an archive by the URL that an operator gives. */
public final class Stores {
  private static final String S3 = "s3://";

  private Stores() {}

  /** With a folder's path made absolute, so that every process finds the same one. */
  public static String canonical(String url) {
    if (url.startsWith(S3)) {
      return url;
    }
    if (url.isEmpty() || (url.contains("://") && !url.startsWith("file://"))) {
      throw new IllegalArgumentException(
          "an archive is a folder or s3://BUCKET/PREFIX, not '" + url + "'");
    }
    Path folder = url.startsWith("file://") ? Path.of(URI.create(url)) : Path.of(url);
    return folder.toAbsolutePath().normalize().toString();
  }

  /** It makes no request, and later repeats none. The first secret encrypts, and all decrypt. */
  public static ObjectStore open(String url, List<String> secrets) throws IOException {
    return new EncryptedStore(open(url, false), secrets);
  }

  /**
   * The same, for a ledger, which may have to read the store before it can serve. Meanwhile this
   * makes a first request, which loads the client, finds credentials and connects.
   */
  public static ObjectStore openAndPreload(String url, List<String> secrets) throws IOException {
    ObjectStore store = open(url, secrets);
    // Any failure happens again in the ledger's own calls, which report it.
    SideBySide.THREADS.submit(() -> store.list("clusters/", "", 1));
    return store;
  }

  /** {@code trusted} is the operator's word that the store outlives any one machine. */
  public static ColdStore cold(String url, List<String> secrets, boolean trusted) {
    String secret = secrets.getFirst();
    byte[] place = Derivation.of(secret, "cold store " + canonical(url), Long.BYTES);
    return new ColdStore(
        HexFormat.of().formatHex(Derivation.of(secret, "cold edition", Integer.BYTES)),
        trusted ? ByteBuffer.wrap(place).getLong() | 1 : 0);
  }

  /** For objects that are public. It makes no request. */
  public static ObjectStore openPlain(String url) throws IOException {
    return open(url, true);
  }

  private static ObjectStore open(String url, boolean repeats) throws IOException {
    return url.startsWith(S3)
        ? s3(url, repeats)
        : new FolderStore(Path.of(canonical(url)), Duration.ofMillis(Deadlines.FOLDER_CALL));
  }

  /**
   * Fails if the ledgers could not read what this process writes, since a folder's objects are
   * private. It writes a file to find out, because a network file system may map users.
   */
  public static void requireLedgersUser(String url, String cluster) throws IOException {
    if (url.startsWith(S3)) {
      return;
    }
    Path objects = Path.of(canonical(url), cluster);
    UserPrincipal owner = Files.getOwner(objects);
    try (var draft = new Draft(objects.resolve("probe"))) {
      if (!Files.getOwner(draft.path()).equals(owner)) {
        throw new IOException(
            "%s belongs to the user %s; run this as the ledgers' user, who must own the archive"
                .formatted(objects, owner.getName()));
      }
    }
  }

  /**
   * Its client's thirty jars are only on a ledger's class path, since every process searches its
   * own.
   */
  private static ObjectStore s3(String url, boolean repeats) throws IOException {
    List<URL> jars = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(Path.of(System.getProperty("gavel.home"), "lib/s3"))) {
      for (Path jar : files) {
        jars.add(jar.toUri().toURL());
      }
    }
    var loader = new URLClassLoader(jars.toArray(URL[]::new), Stores.class.getClassLoader());
    return ServiceLoader.load(ObjectStore.Provider.class, loader)
        .findFirst()
        .orElseThrow()
        .open(url, repeats);
  }
}
