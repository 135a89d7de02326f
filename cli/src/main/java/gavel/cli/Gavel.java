package gavel.cli;

import gavel.cli.operator.ArchiveCommand;
import gavel.cli.operator.BackupCommand;
import gavel.cli.operator.DrainCommand;
import gavel.cli.operator.InitCommand;
import gavel.cli.operator.LeaveCommand;
import gavel.cli.operator.PreferZoneCommand;
import gavel.cli.operator.ReleasePrefixCommand;
import gavel.cli.operator.ResendCommand;
import gavel.cli.operator.RestartCommand;
import gavel.cli.operator.RestoreCommand;
import gavel.cli.operator.StatusCommand;
import gavel.cli.operator.VouchCommand;
import gavel.load.LoadCommand;
import gavel.storage.LedgerProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.UsageMessageSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code gavel} command. */
@Command(
    name = "gavel",
    description = "A live auction bidding engine.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Gavel.Version.class,
    showDefaultValues = true,
    sortOptions = false,
    usageHelpAutoWidth = true)
public final class Gavel {
  private static final List<Class<?>> COMMANDS =
      List.of(
          UpCommand.class,
          DownCommand.class,
          StartCommand.class,
          InitCommand.class,
          StatusCommand.class,
          DrainCommand.class,
          LeaveCommand.class,
          PreferZoneCommand.class,
          RestartCommand.class,
          VouchCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          ArchiveCommand.class,
          ResendCommand.class,
          ImportCommand.class,
          PhotosCommand.class,
          TokenCommand.class,
          ReleasePrefixCommand.class,
          LoadCommand.class,
          LedgerCommand.class,
          GatewayCommand.class,
          BroadcasterCommand.class,
          AccountsCommand.class,
          NotifyCommand.class,
          PrepareCommand.class,
          SecretsCommand.class,
          CaCommand.class,
          MetricsTokenCommand.class);

  private Gavel() {}

  public static void main(String[] args) {
    Tether.watch();
    // Reading the options takes 0.3 s. With no cache, loading would cost more than it saves.
    if (args.length > 0 && args[0].equals("ledger") && EagerClasses.areRecorded()) {
      LedgerProcess.preloadCode();
    }
    System.exit(run(args));
  }

  static int run(String... args) {
    for (String argument : args) {
      // Any bytes that are not in the locale's encoding arrive as this, so two names could be one.
      if (argument.contains("\uFFFD")) {
        System.err.printf("gavel: '%s' is not written in the encoding of your locale%n", argument);
        return CommandLine.ExitCode.USAGE;
      }
    }
    if (args.length > 0 && args[0].equals("import")) {
      ImportCommand.PRELOAD.start();
    }
    var gavel = new CommandLine(new Gavel());
    commandsFor(args).forEach(gavel::addSubcommand);
    var help = gavel.getHelpSectionMap();
    help.put(UsageMessageSpec.SECTION_KEY_OPTION_LIST, Gavel::options);
    return gavel
        .setHelpSectionMap(help)
        .registerConverter(InetSocketAddress.class, Addresses::convert)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOverwrittenOptionsAllowed(true)
        .setParameterExceptionHandler(Gavel::misused)
        .setExecutionExceptionHandler(Gavel::failed)
        .execute(args);
  }

  /** Picocli would show an empty list as the default of each option that can be repeated. */
  private static String options(CommandLine.Help help) {
    return help.optionList().replaceAll("(?m)^ *Default: \\[]\\R", "");
  }

  /** Only the command that is named, if one is: loading them all would slow every start. */
  private static List<Class<?>> commandsFor(String[] args) {
    for (Class<?> command : COMMANDS) {
      if (args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0])) {
        // That takes a ledger's options, and checks them.
        return command == LeaveCommand.class
            ? List.of(command, LedgerCommand.class)
            : List.of(command);
      }
    }
    return COMMANDS;
  }

  private static int misused(ParameterException error, String[] args) {
    CommandLine command = error.getCommandLine();
    if (args.length == 0) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      command.getErr().printf("gavel: %s (see '%s --help')%n", error.getMessage(), name);
      UnmatchedArgumentException.printSuggestions(error, command.getErr());
    }
    return CommandLine.ExitCode.USAGE;
  }

  /** What a user can put right gets one line. Anything else is a bug and keeps its stack trace. */
  private static int failed(Exception error, CommandLine command, ParseResult parsed)
      throws Exception {
    Exception cause = error instanceof UncheckedIOException wrapper ? wrapper.getCause() : error;
    String line =
        switch (cause) {
          case CommandFailure e -> e.getMessage();
          case IllegalArgumentException e when e.getMessage() != null -> e.getMessage();
          case NoSuchFileException e -> e.getFile() + " does not exist";
          case AccessDeniedException e -> e.getFile() + ": permission denied";
          case IOException e -> Objects.requireNonNullElse(e.getMessage(), e.toString());
          case null, default -> throw error;
        };
    command.getErr().println("gavel: " + line);
    return CommandLine.ExitCode.SOFTWARE;
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"gavel " + Gavel.class.getPackage().getImplementationVersion()};
    }
  }
}
