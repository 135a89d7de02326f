package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.cli.operator.StatusCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import tools.jackson.databind.json.JsonMapper;

/** What operators copy from the guide. */
class OperationsGuideTest {
  /** Stand-ins for the script's commands. Its first wait ends it. */
  private static final String MOCKS =
      """
      restarts=0
      ssh() { [[ $SSH_WORKS == true && $* == *gavel@ledger ]] && restarts=$((restarts + 1)); }
      gavel() { [[ $* == *--check* ]] || return 0; [ $restarts -lt $DOWN_AFTER ]; }
      curl() { :; }
      sleep() { exit 1; }
      trap 'echo $restarts' EXIT
      """;

  @ParameterizedTest
  @CsvSource({"true, 9, 3, 0", "true, 1, 1, 1", "true, 0, 0, 1", "false, 9, 0, 1"})
  void aRollingRestartGoesOnOnlyWhileAllIsWell(
      boolean sshWorks, int downAfter, int restarts, int status) throws Exception {
    String settings = "SSH_WORKS=%b DOWN_AFTER=%d\n".formatted(sshWorks, downAfter);

    Run run =
        Run.of(
            new ProcessBuilder(
                "bash", "-c", settings + MOCKS + block("operations.md", "for node in")));

    assertThat(run.out().lines()).containsExactly(String.valueOf(restarts));
    assertThat(run.status()).isEqualTo(status);
  }

  /** With parallel pods, Kubernetes' own rollout passes over one that is not ready. */
  @ParameterizedTest
  @CsvSource({"9, 3, 0", "1, 1, 1", "0, 0, 1"})
  void ledgersPodsAreReplacedOnlyWhileAllIsWell(int downAfter, int restarts, int status)
      throws Exception {
    String kubectl =
        """
        DOWN_AFTER=%d
        kubectl() {
          case $1 in
            get) echo pod/0 pod/1 pod/2 ;;
            delete) restarts=$((restarts + 1)) ;;
            exec) "${@:4}" ;;
          esac
        }
        """
            .formatted(downAfter);

    Run run =
        Run.of(
            new ProcessBuilder(
                "bash", "-c", kubectl + MOCKS + block("deploying.md", "for pod in")));

    assertThat(run.out().lines()).containsExactly(String.valueOf(restarts));
    assertThat(run.status()).isEqualTo(status);
    assertThat(Files.readAllLines(Path.of("../deploy/kubernetes/ledgers.yaml")))
        .contains("  updateStrategy: {type: OnDelete}");
  }

  @Test
  void theUnitThatLeavesHasTheLedgersVariablesAndHidesNoFailure() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/gavel-leave.service")))
        .contains("EnvironmentFile=-/etc/gavel/ledger.env")
        .noneMatch(line -> line.startsWith("ExecStop=-"));
  }

  @Test
  void aStatusThatFailsStillTellsJqThatTheClusterIsNotHealthy(@TempDir Path noCluster) {
    var out = new StringWriter();
    var status = new StatusCommand();
    new CommandLine(status).setOut(new PrintWriter(out)).parseArgs("--json", "--dir=" + noCluster);

    assertThatThrownBy(status::call).isInstanceOf(CommandFailure.class);

    assertThat(JsonMapper.shared().readTree(out.toString()).path("healthy").asString())
        .isEqualTo("false");
  }

  @Test
  void theUnitNeverGivesUpAndKeepsItsFilesPrivate() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/systemd/gavel@.service")))
        .containsSubsequence(
            "[Unit]", "StartLimitIntervalSec=0", "[Service]", "UMask=0077", "Restart=always");
  }

  /** With no quorum every gateway fails its check, and only a gateway can say why. */
  @Test
  void theBalancerFallsBackOnEveryGatewayWhileNoneIsReady() throws IOException {
    List<String> lines = Files.readAllLines(Path.of("../deploy/haproxy.cfg"));
    List<String> servers =
        lines.stream()
            .filter(line -> line.startsWith("  server "))
            .map(line -> line.strip().split(" ", 3)[2])
            .toList();

    assertThat(lines).contains("  option allbackups");
    assertThat(servers)
        .filteredOn(server -> !server.contains(" backup"))
        .isNotEmpty()
        .allSatisfy(address -> assertThat(servers).contains(address + " backup no-check"));
  }

  @Test
  void eachRoleTakesTheOptionsThatItsUnitGives() {
    for (Object role :
        List.of(
            new LedgerCommand(),
            new GatewayCommand(),
            new BroadcasterCommand(),
            new AccountsCommand())) {
      var command =
          new CommandLine(role).registerConverter(InetSocketAddress.class, Addresses::convert);
      String file = "@../deploy/systemd/" + command.getCommandName() + ".conf";
      assertThat(command.parseArgs(file).hasMatchedOption("--listen")).isTrue();
    }
  }

  @Test
  void theStatusTakesTheOperatorsOptions() {
    var parsed = new CommandLine(new StatusCommand()).parseArgs("@../deploy/systemd/operator.conf");

    assertThat(parsed.matchedOptionsSet())
        .extracting(OptionSpec::longestName)
        .containsExactly("--ledger", "--secrets");
  }

  @Test
  void anOperatorWhoNamesNoClusterIsNotToldToStartANewOne(@TempDir Path noCluster) {
    var status = new StatusCommand();
    new CommandLine(status).parseArgs("--dir=" + noCluster);

    assertThatThrownBy(status::call).hasMessageEndingWith("--ledger and --secrets");
  }

  private static String block(String page, String containing) throws IOException {
    return Pattern.compile("(?s)```[a-z]*\n(.*?)```")
        .matcher(Files.readString(Path.of("../docs", page)))
        .results()
        .map(match -> match.group(1))
        .filter(block -> block.contains(containing))
        .findFirst()
        .orElseThrow();
  }
}
