package gavel.cli;

import gavel.cli.ApiClient.Answer;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "import",
    description = "Loads a catalogue or a list of bidders into an existing sale.")
final class ImportCommand implements Callable<Integer> {
  /** Loading the JSON library takes as long as reading the arguments, so the two overlap. */
  static final Thread PRELOAD = Thread.ofPlatform().daemon().unstarted(ImportCommand::preload);

  private static final int MAX_FILE_BYTES = 32 << 20;
  private static final int MAX_RETRIES = 20;
  private static final String FILE_TYPE = "application/octet-stream";

  @Parameters(paramLabel = "FILE", description = "CSV, TSV or xlsx.")
  Path file;

  @Option(names = "--sale", required = true, description = "The sale's id.")
  String sale;

  @Option(names = "--bidders", description = "The file lists bidders, not lots.")
  boolean bidders;

  @Option(names = "--dry-run", description = "Check everything, and save nothing.")
  boolean dryRun;

  @Option(
      names = "--map",
      paramLabel = "COLUMN:FIELD",
      description = "What a column holds, as in Minimum:Reserve. May be repeated.")
  List<String> map = new ArrayList<>();

  @Option(
      names = "--skip",
      paramLabel = "COLUMN",
      description = "A column to leave out. May be repeated.")
  List<String> skip = new ArrayList<>();

  @Option(names = "--skip-unknown", description = "Leave out every column that is not known.")
  boolean skipUnknown;

  @Option(
      names = "--same-goods",
      description = "Allow a new title, description, condition or images on a lot that has bids.")
  boolean sameGoods;

  @Option(
      names = "--edits",
      paramLabel = "keep|replace",
      description = "Edits by hand that may be newer than the file's cells.")
  @Nullable String edits;

  @Option(names = "--first-close", paramLabel = "TIME", description = "When the first lot closes.")
  @Nullable String firstClose;

  @Option(
      names = "--gap",
      description = "The time between closes, if not as it is; 30s in a new sale.")
  @Nullable String gap;

  @Option(names = "--zone", description = "Of local times, if not the sale's: Europe/London.")
  @Nullable String zone;

  @Option(names = "--dates", paramLabel = "dmy|mdy", description = "How to read 01/07/2030.")
  @Nullable String dates;

  @Option(names = "--decimal", paramLabel = "point|comma", description = "How to read 1.200.")
  @Nullable String decimal;

  @Option(
      names = "--encoding",
      description = "Of a file that is not Unicode. Default: windows-1252.")
  @Nullable String encoding;

  @Option(names = "--sheet", description = "The workbook's sheet, if several could be meant.")
  @Nullable String sheet;

  @Option(names = "--hidden", paramLabel = "skip|import", description = "A workbook's hidden rows.")
  @Nullable String hidden;

  @Mixin StaffConnection connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new CommandFailure(file + " must be a file of at most 32 MiB");
    }
    byte[] content = Files.readAllBytes(file);
    String salePath = "/v1/sales/" + ApiClient.encode(sale);
    // Two threads that initialise the same classes can deadlock.
    PRELOAD.join();
    ApiClient api = connection.connect();
    String path =
        salePath + (bidders ? "/bidders/import" : "/catalogue") + query(revision(api, salePath));
    // A virtual thread would start the JDK's poller, for which the JVM waits 0.3 s as it exits.
    Thread progress = Thread.ofPlatform().daemon().unstarted(() -> showProgress(api, salePath));
    Answer answer = upload(api, path, content, progress::start);
    progress.interrupt();
    progress.join();
    if (!answer.ok()) {
      answer.body().path("errors").forEach(this::printFault);
      if (answer.body().has("questions")) {
        printChoices(answer.body().get("questions"));
      }
      throw new CommandFailure(answer.detail());
    }
    answer.body().path("preview").forEach(ImportCommand::printPreview);
    printChanges(answer.body().path("changes"), api, salePath);
    printSummary(answer.body());
    return 0;
  }

  /**
   * The sale's revision, by which a copy that arrives late cannot undo later work. A cluster that
   * is still being upgraded has none.
   */
  private @Nullable String revision(ApiClient api, String salePath) throws InterruptedException {
    if (dryRun) {
      return null;
    }
    Answer summary = api.get(salePath + "/summary");
    for (int retry = 0; retry < MAX_RETRIES && isBusy(api, summary); retry++) {
      Thread.sleep(Duration.ofSeconds(1));
      summary = api.get(salePath + "/summary");
    }
    if (!summary.ok()) {
      throw new CommandFailure(summary.detail());
    }
    return summary.body().has("revision") ? summary.body().get("revision").asString() : null;
  }

  /** A gateway that is running holds a read for as long as another import is being saved. */
  private static boolean isBusy(ApiClient api, Answer answer) {
    return answer.temporary() && (answer.hasCode() || api.get("/healthz").ok());
  }

  /** Outlasts a change of owner. The key gets the first answer back, if that was lost. */
  private static Answer upload(ApiClient api, String path, byte[] content, Runnable connected)
      throws InterruptedException {
    ApiClient keyed = api.keyed(Long.toHexString(ThreadLocalRandom.current().nextLong()));
    Answer answer = keyed.send("POST", path, FILE_TYPE, content, connected);
    Answer reported = answer;
    for (int retry = 0; retry < MAX_RETRIES && answer.temporary() && answer.hasCode(); retry++) {
      Thread.sleep(Duration.ofSeconds(1));
      answer = keyed.send("POST", path, FILE_TYPE, content);
      // That a later attempt was not recorded says nothing of an earlier one.
      reported = answer.temporary() && reported.inDoubt() ? reported : answer;
    }
    return reported;
  }

  private static void preload() {
    ClusterFolder.preload();
    JsonMapper.shared().readTree("{}");
  }

  private String query(@Nullable String revision) {
    var query = new StringJoiner("&", "?", "").add("dry_run=" + dryRun);
    add(query, "based_on", revision);
    add(query, "first_close", firstClose);
    add(query, "gap", gap);
    add(query, "edits", edits);
    add(query, "zone", zone);
    add(query, "dates", dates);
    add(query, "decimal", decimal);
    add(query, "encoding", encoding);
    add(query, "sheet", sheet);
    add(query, "hidden", hidden);
    map.forEach(pair -> add(query, "map", pair));
    skip.forEach(column -> add(query, "skip", column));
    add(query, "skip_unknown", skipUnknown ? "true" : null);
    add(query, "same_goods", sameGoods && !bidders ? "true" : null);
    return query.toString();
  }

  private static void add(StringJoiner query, String name, @Nullable String value) {
    if (value != null) {
      query.add(name + "=" + ApiClient.encode(value));
    }
  }

  private void showProgress(ApiClient api, String salePath) {
    try {
      for (int seconds = 1; ; seconds++) {
        Thread.sleep(Duration.ofSeconds(1));
        JsonNode progress = api.get(salePath + "/import").body();
        long rows = progress.path("rows").asLong(0);
        long saved = progress.path("saved").asLong(0);
        long done = saved > 0 ? saved : progress.path("checked").asLong(0);
        String state =
            "%s %,d of %,d %s".formatted(saved > 0 ? "saved" : "checked", done, rows, noun(rows));
        System.err.printf("%d s: %s%n", seconds, rows == 0 ? "working" : state);
      }
    } catch (InterruptedException finished) {
      Thread.currentThread().interrupt();
    }
  }

  private String noun(long count) {
    return (bidders ? "bidder" : "lot") + (count == 1 ? "" : "s");
  }

  private void printFault(JsonNode fault) {
    var line = new StringBuilder(file.toString());
    if (fault.hasNonNull("row")) {
      line.append(", row ").append(fault.get("row").asInt());
    }
    if (fault.hasNonNull("column")) {
      line.append(", column ").append(fault.get("column").asString());
    }
    if (fault.hasNonNull("cell")) {
      line.append(" (cell ").append(fault.get("cell").asString()).append(')');
    }
    System.err.println(line.append(": ").append(fault.get("message").asString()));
  }

  private static void printChoices(JsonNode questions) {
    List<String> fields =
        questions
            .valueStream()
            .flatMap(question -> question.path("choices").valueStream())
            .map(JsonNode::asString)
            .distinct()
            .toList();
    System.err.println(
        fields.isEmpty()
            ? "To leave a row out, give --skip 'row N'."
            : "Give --map COLUMN:FIELD or --skip COLUMN. The fields are "
                + String.join(", ", fields)
                + ".");
  }

  private static void printPreview(JsonNode line) {
    System.out.printf(
        "Row %d (%s): %s%n",
        line.path("row").asInt(), line.path("about").asString(), line.path("text").asString());
  }

  private void printChanges(JsonNode changes, ApiClient api, String salePath) {
    if (changes.isEmpty()) {
      return;
    }
    Answer terms = api.get(salePath);
    if (!terms.ok()) {
      throw new CommandFailure(terms.detail());
    }
    for (JsonNode change : changes) {
      System.out.printf(
          "Row %d, %s %s: %s from %s to %s%n",
          change.path("row").asInt(),
          noun(1),
          change.path("id").asString(),
          change.path("field").asString().replace('_', ' '),
          shown(change.path("from"), terms.body()),
          shown(change.path("to"), terms.body()));
    }
  }

  private static String shown(JsonNode value, JsonNode sale) {
    if (!value.isNumber()) {
      return value.isNull() ? "none" : value.asString();
    }
    BigDecimal major = BigDecimal.valueOf(value.asLong(), sale.path("minor_digits").asInt());
    return major.toPlainString() + " " + sale.path("currency").asString();
  }

  private static void printLeftOut(String what, JsonNode names) {
    if (!names.isEmpty()) {
      List<String> all = names.valueStream().map(JsonNode::asString).toList();
      System.out.println(what + " left out: " + String.join(", ", all));
    }
  }

  private void printSummary(JsonNode result) {
    System.out.printf(
        "%s %,d %s into %s: %,d new, %,d changed, %,d unchanged.%n",
        dryRun ? "Dry run, nothing saved. Would import" : "Imported",
        result.path("rows").asLong(),
        noun(result.path("rows").asLong()),
        sale,
        result.path("created").asLong(),
        result.path("updated").asLong(),
        result.path("unchanged").asLong());
    if (bidders) {
      System.out.printf("%,d of them can bid.%n", result.path("approved").asLong(0));
    }
    if (result.has("still_declined")) {
      System.out.printf(
          "%,d stay declined, whatever the file says. Approve them one by one.%n",
          result.path("still_declined").asLong());
    }
    if (result.has("still_erased")) {
      System.out.printf(
          "%,d get no name or email from the file, since those were erased. Enter them by hand if that is meant.%n",
          result.path("still_erased").asLong());
    }
    if (result.has("kept_edits")) {
      System.out.printf(
          "Edits by hand that stay, though the file says otherwise: %,d.%n",
          result.path("kept_edits").asLong());
    }
    printLeftOut("Columns", result.path("ignored_columns"));
    printLeftOut("Sheets", result.path("ignored_sheets"));
    if (result.has("encoding")) {
      System.out.printf(
          "The file is not Unicode, and was read as %s. If that is wrong, give --encoding.%n",
          result.get("encoding").asString());
    }
  }
}
