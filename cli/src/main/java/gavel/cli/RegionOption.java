package gavel.cli;

import gavel.transport.DelayedLinks;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The region of a ledger node, a gateway or a broadcaster. */
final class RegionOption {
  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "In a cluster that spans the world, the part in which it runs.")
  private @Nullable String name;

  @Option(
      names = "--delay",
      paramLabel = "PORT=MS",
      split = ",",
      hidden = true,
      description = "For 'gavel up --regions': lengthens round trips to these ledger nodes.")
  void delay(Map<Integer, Integer> millis) {
    DelayedLinks.set(millis);
  }

  /** Empty if it has none. */
  String name() {
    return CellOption.checked("--region", name);
  }
}
