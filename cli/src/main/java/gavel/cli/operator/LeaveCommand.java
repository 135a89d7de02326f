package gavel.cli.operator;

import gavel.cli.Addresses;
import gavel.cli.CommandFailure;
import gavel.cli.Poll;
import gavel.cli.Secrets;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Unmatched;

@Command(
    name = "leave",
    description = {
      "Tells this machine's ledger node that the machine is about to shut down, so that it need not"
          + " wait afterwards for a node that is down now.",
      "Give it the ledger's own options, as in: gavel leave @/etc/gavel/ledger.conf"
    })
public final class LeaveCommand implements Callable<Integer> {
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);
  private static final Ask LEAVE =
      Ask.newBuilder().setLeave(Ask.Empty.getDefaultInstance()).build();

  @Spec CommandSpec spec;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = Addresses.LOOPBACK + ":8180",
      description = "Where the ledger listens.")
  InetSocketAddress listen;

  @Option(names = "--secrets", required = true, paramLabel = "FILE", description = "Its secrets.")
  Path secrets;

  @Unmatched List<String> ledgersOtherOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireLedgersOptions();
    String address =
        listen.getAddress().isAnyLocalAddress()
            ? Addresses.LOOPBACK + ":" + listen.getPort()
            : Addresses.format(listen);
    try (Ledgers ledgers = Ledgers.of(List.of(address), Secrets.read(secrets))) {
      Poll.until(
          LONGEST_WAIT,
          () -> ledgers.ask(address, LEAVE).join().getStatus() != Answer.Status.UNAVAILABLE);
      Answer last = ledgers.ask(address, LEAVE).join();
      if (last.getStatus() != Answer.Status.OK) {
        throw new CommandFailure("the ledger at %s: %s".formatted(address, last.getDetail()));
      }
    }
    spec.commandLine()
        .getOut()
        .println("Shut the machine down now, so that the ledger stops cleanly within 30 s.");
    return 0;
  }

  /** Otherwise a mistaken option would send the word to the default address, and another node. */
  private void requireLedgersOptions() {
    CommandSpec ledger =
        Objects.requireNonNull(spec.parent().subcommands().get("ledger")).getCommandSpec();
    for (Iterator<String> words = ledgersOtherOptions.iterator(); words.hasNext(); ) {
      String word = words.next();
      OptionSpec option = ledger.optionsMap().get(word.split("=", 2)[0]);
      if (option == null) {
        throw new ParameterException(
            spec.commandLine(),
            "'%s' is no option of a ledger's; name the ledger with --listen".formatted(word));
      }
      if (option.arity().min() > 0 && !word.contains("=") && words.hasNext()) {
        words.next();
      }
    }
  }
}
