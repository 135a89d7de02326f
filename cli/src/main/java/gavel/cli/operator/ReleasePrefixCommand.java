package gavel.cli.operator;

import gavel.protocol.directory.Ask;
import gavel.protocol.directory.HousePrefix;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "release-prefix",
    description =
        "Frees an identity provider's prefix that no gateway lists and no bidder's id has.")
public final class ReleasePrefixCommand implements Callable<Integer> {
  @Spec CommandSpec spec;
  @Mixin TargetCluster target;

  @Parameters(paramLabel = "PREFIX", description = "As it was given after ids=.")
  String prefix;

  @Option(names = "--house", required = true, description = "The auction house.")
  String house;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var released = HousePrefix.newBuilder().setHouse(house).setPrefix(prefix);
    try (Ledgers ledgers = target.connect()) {
      new Owners(ledgers, ledgers.survey())
          .askDirectory(Ask.newBuilder().setReleasePrefix(released).build());
    }
    spec.commandLine()
        .getOut()
        .printf(
            "'%s' is free. Restart the gateways to admit subjects that begin with it.%n", prefix);
    return 0;
  }
}
