package gavel.load;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code gavel load}: simulated bidders against a cluster, and a check of what they saw. */
@Command(name = "load", description = "Runs simulated bidders and checks the promises.")
public final class LoadCommand implements Callable<Integer> {
  @Override
  public Integer call() {
    System.err.println("gavel load: no scenario is available in this build");
    return 2;
  }
}
