package gavel.cli;

import gavel.files.Draft;
import gavel.transport.Authority;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Properties;

/**
 * A cluster's secrets, which are kept in a file so that no command line shows them. Each entry is a
 * list: the first value is used and the others are still accepted, which allows rotation.
 */
public final class Secrets {
  static final String CLUSTER_ID = "[0-9a-f]{16}";

  private static final int SECRET_BYTES = 32;

  private final Path file;
  private final Properties entries = new Properties();

  private Secrets(Path file) {
    this.file = file;
  }

  public static Secrets read(Path file) throws IOException {
    var secrets = new Secrets(file);
    try (Reader reader = Files.newBufferedReader(file)) {
      secrets.entries.load(reader);
    } catch (CharacterCodingException | IllegalArgumentException e) {
      throw new CommandFailure(file + " is not a file of secrets, as 'gavel secrets' writes", e);
    }
    return secrets;
  }

  static void generate(Path file) throws IOException {
    String text =
        """
        # Each entry may list several secrets, with commas. The first is used; all are accepted.

        # Nodes and operators' commands prove themselves to ledgers with this.
        # Nodes' own TLS certificates and the token for metrics come from it too.
        cluster=%s
        # Signs staff and bidder tokens. Gateways and the accounts receiver need it.
        token=%s
        # Signs settlements. Ledgers and the accounts system need it.
        webhook=whsec_%s
        """
                .formatted(random(), random(), random())
            + archiveEntry();
    try (var draft = new Draft(file)) {
      Files.writeString(draft.path(), text);
      draft.create();
    }
  }

  private static String archiveEntry() {
    return """
        # Encrypts the archive, which is lost without it. Ledgers and 'gavel restore' need it.
        archive=%s
        """
        .formatted(random());
  }

  /** Gives a file from before there were archives a secret for one. */
  void addArchive() throws IOException {
    if (!entries.containsKey("archive")) {
      try (var draft = new Draft(file.toRealPath())) {
        Files.writeString(
            draft.path(), Files.readString(file).stripTrailing() + "\n" + archiveEntry());
        draft.replace();
      }
    }
  }

  public List<String> archive() {
    return unguessable("archive");
  }

  /** Strangers see what the first one signs, and can try guesses against that at leisure. */
  public List<String> cluster() {
    return unguessable("cluster");
  }

  private List<String> unguessable(String name) {
    List<String> secrets = entry(name);
    if (secrets.getFirst().length() < SECRET_BYTES) {
      throw new CommandFailure(
          "%s has a '%s' secret of under %d characters, which could be guessed; 'gavel secrets' writes a random one"
              .formatted(file, name, SECRET_BYTES));
    }
    return secrets;
  }

  /** A receiver's copy may leave that secret out. */
  public boolean hasCluster() {
    return entries.containsKey("cluster");
  }

  /** What vouches for the certificates that nodes issue to themselves: one for each secret. */
  public List<X509Certificate> authorities() {
    return cluster().stream().map(secret -> Authority.of(secret).certificate()).toList();
  }

  public List<String> token() {
    return entry("token");
  }

  public List<String> webhook() {
    return entry("webhook");
  }

  /** The only cluster that processes with this file may belong to, or "" for any. */
  public String pinnedCluster() {
    String id = entries.getProperty("cluster_id", "").strip();
    if (!id.isEmpty() && !id.matches(CLUSTER_ID)) {
      throw new CommandFailure(
          file + " has a cluster_id that is not an id, as 'gavel status' prints one");
    }
    return id;
  }

  public static String howToPin(String id) {
    return "To keep every process to this cluster, give each copy of the secrets file the line: cluster_id="
        + id;
  }

  private List<String> entry(String name) {
    String value = entries.getProperty(name, "").strip();
    if (value.isEmpty()) {
      throw new CommandFailure(
          file + " has no '" + name + "' secret; 'gavel secrets' writes them all");
    }
    List<String> values = List.of(value.split("\\s*,\\s*", 0));
    if (values.isEmpty() || values.contains("")) {
      throw new CommandFailure(file + " has an empty secret among those of '" + name + "'");
    }
    return values;
  }

  private static String random() {
    byte[] bytes = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
}
