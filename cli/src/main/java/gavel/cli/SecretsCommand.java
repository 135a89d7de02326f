package gavel.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "secrets", description = "Writes a file of new secrets for a new cluster.")
final class SecretsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The file to create, with mode 0600.")
  Path file;

  @Override
  public Integer call() throws IOException {
    if (Files.exists(file)) {
      throw new CommandFailure(
          file + " already exists; replacing it would lock a running cluster out");
    }
    Secrets.generate(file);
    return 0;
  }
}
