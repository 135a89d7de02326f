package gavel.storage;

import gavel.ledger.disk.Witness;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A node's witness, filed both under its data folder and under its name and address. It speaks only
 * if the two agree, so a node that ran for a while in another folder, or at another address, cannot
 * come back to a witness that was left behind with an old disk.
 */
final class NodeWitness implements Witness {
  private final Witness byFolder;
  private final Witness byNode;

  NodeWitness(Path witnessDir, Path dataDir, String name, String address) throws IOException {
    byFolder = new MappedWitness(MappedWitness.pathFor(witnessDir, dataDir));
    byNode = new MappedWitness(MappedWitness.pathFor(witnessDir, name + "@" + address));
  }

  @Override
  public long read() {
    return byFolder.read() == byNode.read() ? byFolder.read() : NONE;
  }

  @Override
  public void write(long mark) {
    byFolder.write(mark);
    byNode.write(mark);
  }
}
