package gavel.cli;

import gavel.photos.BadPhotograph;
import gavel.photos.Resizer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Sends a folder's photographs, a lot at a time on each thread, and counts what became of them. */
final class PhotoUpload {
  private static final int MAX_FILE_MIB = 500;

  private final PhotoGateway gateway;
  private final Path folder;
  private final List<String> sizes;
  private final long revision;
  private final Resizer resizer;
  private final Collection<String> faults = new ConcurrentLinkedQueue<>();
  private final AtomicInteger filesDone = new AtomicInteger();
  private final AtomicInteger filesSent = new AtomicInteger();
  private final AtomicInteger lotsChanged = new AtomicInteger();
  private final AtomicInteger lotsUnchanged = new AtomicInteger();

  PhotoUpload(PhotoGateway gateway, Path folder, JsonNode matches) {
    JsonNode sizes = matches.path("sizes");
    revision = matches.path("revision").asLong(0);
    this.gateway = gateway;
    this.folder = folder;
    this.sizes = sizes.valueStream().map(size -> size.path("size").asString()).toList();
    resizer = new Resizer(sizes.valueStream().map(size -> size.path("pixels").asInt()).toList());
  }

  /** A file is sent under its folder's name, since a catalogue may list one name in two folders. */
  static String sentAs(Path folder, String name) {
    Path last = folder.toAbsolutePath().normalize().getFileName();
    return last == null ? name : last + "/" + name;
  }

  static String fileOf(String sentAs) {
    return sentAs.substring(sentAs.indexOf('/') + 1);
  }

  void send(String lot, List<String> names) {
    List<Map<String, String>> stored = new ArrayList<>();
    for (String sentAs : names) {
      String name = fileOf(sentAs);
      gateway.requireWorking();
      try {
        stored.add(Map.of("name", sentAs, "sha256", store(folder.resolve(name))));
      } catch (BadPhotograph bad) {
        faults.add(name + " " + bad.getMessage());
      } catch (IOException e) {
        faults.add(name + " cannot be read: " + e);
      }
      filesDone.incrementAndGet();
    }
    if (stored.isEmpty()) {
      return;
    }
    ApiClient.Answer answer = gateway.attach(lot, stored, revision);
    if (answer.ok()) {
      (answer.status() == 201 ? lotsChanged : lotsUnchanged).incrementAndGet();
    } else {
      faults.add("Lot " + lot + " is unchanged: " + answer.detail());
    }
  }

  private String store(Path file) throws IOException {
    if (Files.size(file) > (long) MAX_FILE_MIB << 20) {
      throw new BadPhotograph("is over " + MAX_FILE_MIB + " MiB; export it as JPEG");
    }
    String sha256 = sha256(file);
    if (!gateway.has(sha256)) {
      List<byte[]> copies = resizer.copies(file);
      for (int i = 0; i < sizes.size(); i++) {
        gateway.keep(sha256, sizes.get(i), copies.get(i));
      }
      filesSent.incrementAndGet();
    }
    return sha256;
  }

  private static String sha256(Path file) throws IOException {
    try (var in =
        new DigestInputStream(Files.newInputStream(file), MessageDigest.getInstance("SHA-256"))) {
      in.transferTo(OutputStream.nullOutputStream());
      return HexFormat.of().formatHex(in.getMessageDigest().digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  int filesDone() {
    return filesDone.get();
  }

  Collection<String> faults() {
    return faults;
  }

  String summary() {
    return "Photographs sent: %,d. Lots changed: %,d, unchanged: %,d. Failures: %,d."
        .formatted(filesSent.get(), lotsChanged.get(), lotsUnchanged.get(), faults.size());
  }
}
