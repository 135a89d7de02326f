package gavel.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stops a local cluster and keeps its data.")
final class DownCommand implements Callable<Integer> {
  @Mixin ClusterFolder folder;

  @Override
  public Integer call() throws IOException, InterruptedException {
    // No lock: this must also end an 'up' that is still waiting for its nodes.
    new NodeProcesses(folder).stop(folder.read().nodes());
    System.out.println("Stopped. The data is kept in " + folder.path());
    return 0;
  }
}
