package gavel.cli;

import gavel.cli.ClusterFile.Node;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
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
    var processes = new NodeProcesses(folder);
    folder.read().node(name); // Refuses a wrong folder or name before the lock creates anything.
    Node started;
    try (Closeable _ = folder.lock()) {
      ClusterFile file = folder.read();
      Node node = file.node(name);
      if (processes.isRunning(node)) {
        throw new Failure(name + " is already running, as process " + node.pid());
      }
      LocalCluster.requireFreePorts(List.of(node));
      started = new LocalCluster(folder, file).launch(List.of(node)).getFirst();
      processes.awaitLaunched(started);
    }
    System.out.println(name + " is running, as process " + started.pid());
    return 0;
  }
}
