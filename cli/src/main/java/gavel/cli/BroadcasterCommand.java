package gavel.cli;

import gavel.gateway.admission.Limits;
import gavel.gateway.broadcaster.Broadcaster;
import gavel.gateway.broadcaster.Port;
import gavel.gateway.config.GatewayConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "broadcaster",
    description = "Runs one broadcaster, which shows prices to a crowd, in the foreground.",
    footer = NodeOptions.FOOTER)
final class BroadcasterCommand implements Callable<Integer> {
  @Mixin FrontOptions front;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Limits usual = Limits.DEFAULT;
    Limits limits =
        usual.withCapacity(front.connections(), usual.requestsPerSecond(), usual.bidsPerSecond());
    Ports.requireFree(front.listen);
    try (Port port = Port.open(front.listen, limits)) {
      GatewayConfig config = front.prepare(limits, new SignInOptions(), false, List.of(), null);
      return NodeOptions.serve(config.name(), config.listen(), Broadcaster.start(config, port));
    }
  }
}
