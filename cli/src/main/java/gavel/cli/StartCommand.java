package gavel.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Starts one stopped node of a local cluster.")
final class StartCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", description = "Its name, such as ledger-2.")
  String name;

  @Mixin ClusterFolder folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    System.out.println(name + " is running, as process " + LocalCluster.start(folder, name).pid());
    return 0;
  }
}
