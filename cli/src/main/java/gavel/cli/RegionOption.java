package gavel.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The region of a ledger node, a gateway or a broadcaster. */
final class RegionOption {
  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "In a cluster that spans the world, the part in which it runs.")
  private @Nullable String name;

  /** Empty if it has none. */
  String name() {
    return CellOption.checked("--region", name);
  }
}
