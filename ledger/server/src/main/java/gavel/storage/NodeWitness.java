package gavel.storage;

import gavel.ledger.disk.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A node's witness, filed both under its data folder and under its name and address. It speaks only
 * if the two agree, so a node that ran for a while in another folder cannot come back to a witness
 * that was left behind with an old disk.
 */
final class NodeWitness implements Witness {
  private final MappedWitness byFolder;
  private final Witness byNode;

  NodeWitness(Path witnessDir, Path dataDir, String name, String address) throws IOException {
    String path = dataDir.toAbsolutePath().normalize().toString();
    // Containers on one host may each have their own folder at the same path.
    String folder = name + " in " + path;
    byFolder = new MappedWitness(MappedWitness.pathFor(witnessDir, folder));
    byFolder.beginStart(Path.of(MappedWitness.pathFor(witnessDir, folder) + ".start"));
    String node = name + "@" + address;
    byNode = new MappedWitness(MappedWitness.pathFor(witnessDir, node));
    Path lastNode = MappedWitness.pathFor(witnessDir, "node of " + folder);
    String last = Files.exists(lastNode) ? Files.readString(lastNode) : "";
    if (last.startsWith(name + "@")) {
      takeOver(new MappedWitness(MappedWitness.pathFor(witnessDir, last)));
    }
    Files.writeString(lastNode, node);
    Path left = leftByRestore(dataDir);
    if (Files.exists(left)) {
      long batchId = new MappedWitness(left).read();
      Files.delete(left);
      write(batchId);
      setRanAt(NONE);
    }
  }

  /** Follows the folder to an unused address, if it would have spoken at the last one. */
  private void takeOver(Witness last) {
    if (byNode.read() == NONE && last.read() == byFolder.read()) {
      byNode.write(last.read());
      last.write(NONE);
    }
  }

  /**
   * Speaks for a folder that has just been restored, at its first start only. A restore does not
   * know the node's address or its witness folder, so this lies in the default one.
   */
  static void leaveForRestored(Path dataDir, long batchId) throws IOException {
    if (Files.isWritable(LedgerConfig.DEFAULT_WITNESS_DIR)) {
      new MappedWitness(leftByRestore(dataDir)).write(batchId);
    }
  }

  private static Path leftByRestore(Path dataDir) {
    return MappedWitness.pathFor(
        LedgerConfig.DEFAULT_WITNESS_DIR, "restored " + dataDir.toAbsolutePath().normalize());
  }

  @Override
  public long read() {
    return byFolder.read() == byNode.read() ? byFolder.read() : NONE;
  }

  @Override
  public void write(long batchId) {
    byFolder.write(batchId);
    byNode.write(batchId);
  }

  @Override
  public long ranAt() {
    return byFolder.ranAt();
  }

  @Override
  public void setRanAt(long wallMillis) {
    byFolder.setRanAt(wallMillis);
  }
}
