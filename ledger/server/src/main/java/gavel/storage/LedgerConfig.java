package gavel.storage;

import gavel.ledger.LedgerSettings;
import gavel.ledger.archive.ColdStore;
import gavel.ports.ObjectStore;
import gavel.ports.OwnCluster;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a ledger process needs to start.
 *
 * @param witnessDir a folder in memory that outlives the process but not a reboot
 * @param secrets the cluster's secrets, the one in use first
 * @param cluster of no cluster yet; the node sets it
 * @param archiveDays how far back a restore from the archive can go
 */
public record LedgerConfig(
    LedgerSettings settings,
    InetSocketAddress listen,
    Path dataDir,
    Path witnessDir,
    List<String> secrets,
    OwnCluster cluster,
    @Nullable ObjectStore archive,
    ColdStore cold,
    int archiveDays) {
  public static final Path DEFAULT_WITNESS_DIR = Path.of("/dev/shm");

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return settings.name() + " at " + listen + " on " + dataDir;
  }
}
