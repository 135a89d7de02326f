package gavel.cli;

import java.io.Console;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "photos",
    description = "Resizes a folder's photographs, and adds them to the lots that they name.")
final class PhotosCommand implements Callable<Integer> {
  /** More than can resize at once, since some wait for the gateway. */
  private static final int SENDERS = 8;

  private static final int BAR_WIDTH = 30;

  @Parameters(paramLabel = "FOLDER", description = "Holds files named as in 27_1.jpg.")
  Path folder;

  @Option(names = "--sale", required = true, description = "The sale's id.")
  String sale;

  @Option(names = "--dry-run", description = "Show each file's lot, and send nothing.")
  boolean dryRun;

  @Option(
      names = "--same-goods",
      description = "Allow all the photographs of a lot that has bids to be replaced.")
  boolean sameGoods;

  @Mixin StaffConnection connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<String> names = fileNames();
    var gateway = new PhotoGateway(connection.connect(), sale, sameGoods);
    JsonNode matches = gateway.match(names);
    for (JsonNode file : matches.path("unmatched")) {
      System.err.printf(
          "%s %s%n",
          PhotoUpload.fileOf(file.path("name").asString()), file.path("reason").asString());
    }
    if (matches.path("lots").isEmpty()) {
      throw new CommandFailure("no file in " + folder + " matches a lot of " + sale);
    }
    if (dryRun) {
      for (JsonNode lot : matches.path("lots")) {
        System.out.printf(
            "Lot %s, %s: %s%n",
            lot.path("lot").asString(),
            lot.path("title").asString(""),
            String.join(", ", namesOf(lot).stream().map(PhotoUpload::fileOf).toList()));
      }
      System.out.println("Dry run, nothing sent.");
      return 0;
    }
    var upload = new PhotoUpload(gateway, folder, matches);
    send(upload, matches.path("lots"));
    upload.faults().forEach(System.err::println);
    System.out.printf(
        "%s Unmatched files: %,d.%n", upload.summary(), matches.path("unmatched").size());
    return upload.faults().isEmpty() ? 0 : 1;
  }

  private List<String> fileNames() throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new CommandFailure(folder + " is not a folder");
    }
    List<String> names = new ArrayList<>();
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.sorted().toList()) {
        String name = String.valueOf(entry.getFileName());
        if (Files.isRegularFile(entry)) {
          names.add(PhotoUpload.sentAs(folder, name));
        } else {
          System.err.println(name + " is not a file; send each folder by itself");
        }
      }
    }
    return names;
  }

  private static List<String> namesOf(JsonNode lot) {
    return lot.path("names").valueStream().map(JsonNode::asString).toList();
  }

  private static void send(PhotoUpload upload, JsonNode lots) throws InterruptedException {
    ExecutorService senders =
        Executors.newFixedThreadPool(SENDERS, Thread.ofPlatform().daemon().factory());
    List<Future<?>> jobs = new ArrayList<>();
    for (JsonNode lot : lots) {
      jobs.add(senders.submit(() -> upload.send(lot.path("lot").asString(), namesOf(lot))));
    }
    senders.shutdown();
    int files = lots.valueStream().mapToInt(lot -> lot.path("names").size()).sum();
    boolean terminal = Optional.ofNullable(System.console()).map(Console::isTerminal).orElse(false);
    Duration pause = terminal ? Duration.ofMillis(200) : Duration.ofSeconds(5);
    boolean finished;
    do {
      finished = senders.awaitTermination(pause.toMillis(), TimeUnit.MILLISECONDS);
      int done = upload.filesDone();
      String bar = "#".repeat(BAR_WIDTH * done / files);
      String end = terminal && !finished ? "\r" : System.lineSeparator();
      System.err.printf("[%-" + BAR_WIDTH + "s] %,d of %,d%s", bar, done, files, end);
    } while (!finished);
    for (Future<?> job : jobs) {
      try {
        job.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof CommandFailure failure
            ? new CommandFailure(
                failure.getMessage() + "; run this again to send the rest", failure)
            : new IllegalStateException(e);
      }
    }
  }
}
