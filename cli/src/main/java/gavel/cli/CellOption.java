package gavel.cli;

import gavel.ports.CellNames;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The cell of a ledger node or a gateway. */
final class CellOption {
  @Option(
      names = "--cell",
      paramLabel = "NAME",
      description = "In a large cluster, the group of nodes that it works with.")
  private @Nullable String name;

  /** Empty if it has none. */
  String name() {
    return checked("--cell", name);
  }

  static String checked(String option, @Nullable String name) {
    if (name != null && !CellNames.isValid(name)) {
      throw new CommandFailure(
          option + " takes 1 to 64 letters, digits, dots, dashes and underscores");
    }
    return name == null ? "" : name;
  }
}
