package gavel.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps dependencies one-way, and the code that the simulator replays deterministic. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/gavel/protocol/"))
          .importPackages("gavel");

  private static final String[] DETERMINISTIC =
      packages("ports consensus auction directory routing ledger");

  private static final Pattern UNREPEATABLE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(?!arraycopy).*",
              "java\\.lang\\.(Thread\\S*|Runtime|Process\\w*)\\..*",
              "java\\.lang\\.Math\\.random.*",
              "java\\.time\\.(\\w+\\.now|Clock|InstantSource).*",
              "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
              "java\\.util\\.UUID\\.randomUUID.*",
              "java\\.util\\.Collections\\.shuffle\\(java.util.List\\)",
              "java\\.util\\.(Timer|IdentityHashMap|WeakHashMap)\\..*",
              "java\\.util\\..*\\.parallel(Stream)?\\(\\)",
              "java\\.security\\.SecureRandom\\..*",
              "java\\.io\\.(File|RandomAccessFile).*"));

  /** The load tool is the judge, so it shares nothing with the servers, not even their schemas. */
  @ParameterizedTest(name = "{0} may use: {1}")
  @CsvSource({
    "ports,     protocol",
    "consensus, protocol",
    "auction,   protocol ports",
    "directory, protocol ports",
    "routing,   protocol ports",
    "transport, protocol ports",
    "files,     files",
    "mail,      mail",
    "sqlite,    sqlite",
    "accounts,  protocol ports files sqlite transport",
    "catalogue, protocol auction",
    "ledger,    protocol ports consensus auction directory",
    "storage,   protocol ports directory ledger transport files",
    "s3,        ports",
    "gateway,   protocol ports auction directory routing transport catalogue mail",
    "client,    client",
    "notify,    files mail sqlite",
    "photos,    photos",
    "load,      client",
  })
  void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(module))
        .should()
        .dependOnClassesThat(
            resideInAnyPackage("gavel..")
                .and(DescribedPredicate.not(resideInAnyPackage(packages(module + " " + allowed)))))
        .check(CLASSES);
  }

  /**
   * Each file in {@code package-rules} governs the packages under {@code gavel.FILENAME}. It has a
   * line for each, such as {@code peers: clocks disk}, that names the others which it may use.
   * Those must have earlier lines, so there can be no cycle. A dot is the root package, and a star
   * stands for all the earlier lines.
   */
  @ParameterizedTest
  @MethodSource("packageRules")
  void aPackageUsesOnlyThoseBelowIt(Path rules) throws IOException {
    String root = "gavel." + rules.getFileName().toString().replace(".txt", "");
    Set<String> listed = new LinkedHashSet<>();
    Set<String> forbidden = new TreeSet<>();
    for (String line : Files.readAllLines(rules)) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      List<String> words = List.of(line.split(":? +|:$", 0));
      String name = words.getFirst();
      Set<String> allowed = new TreeSet<>(line.endsWith("*") ? listed : words);
      listed.add(name);
      allowed.add(name);
      assertThat(listed).as("the lines up to that of %s", name).containsAll(allowed);
      classesUnder(root)
          .filter(type -> packageOf(type, root).equals(name))
          .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
          .filter(use -> isUnder(use.getTargetClass(), root))
          .filter(use -> !allowed.contains(packageOf(use.getTargetClass(), root)))
          .forEach(use -> forbidden.add(use.getDescription()));
    }
    assertThat(forbidden).isEmpty();
    assertThat(classesUnder(root).map(type -> packageOf(type, root))).hasSameElementsAs(listed);
  }

  static List<Path> packageRules() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/package-rules"))) {
      return files.sorted().toList();
    }
  }

  private static Stream<JavaClass> classesUnder(String root) {
    return CLASSES.stream().filter(type -> isUnder(type, root));
  }

  private static boolean isUnder(JavaClass type, String root) {
    return (type.getPackageName() + ".").startsWith(root + ".");
  }

  private static String packageOf(JavaClass type, String root) {
    String name = type.getPackageName();
    return name.equals(root) ? "." : name.substring(root.length() + 1);
  }

  @Test
  void replicationKnowsNothingOfWhatItReplicates() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("ledger.replication ledger.proposing"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages("auction directory"))
        .check(CLASSES);
  }

  @ParameterizedTest(name = "{0} does not use {1}")
  @CsvSource({"gateway.fanout, io.netty..", "gateway.session, io.netty.channel.."})
  void onlyTheWireKnowsAStreamsSocket(String part, String netty) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(part))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(netty)
        .check(CLASSES);
  }

  /** A cache holds a lock while it loads, and a lane that evicts waits for that lock. */
  @Test
  void aGatewaysCachesLoadNothingThatCouldBlock() {
    assertThat(gatewayClassesUsing(".*caffeine.*(Loading|\\.(get|getAll)\\().*"))
        .as("those whose loaders only make a counter")
        .isSubsetOf("BidRates", "MailedLinks", "ProviderVerifier")
        .isNotEmpty();
  }

  /** That is where a job keeps its call's reservation, and is skipped if its client has gone. */
  @Test
  void aRouteLeavesItsLaneOnlyThroughItsCall() {
    assertThat(gatewayClassesUsing(".*\\.Workers\\.submit\\(.*")).containsOnly("ApiCall");
    noClasses()
        .that()
        .resideInAnyPackage(packages("gateway.api"))
        .and()
        .doNotHaveSimpleName("Api")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(".*(Thread(?!Local)|Executor|ForkJoin|CompletableFuture).*")
        .check(CLASSES);
  }

  private static List<String> gatewayClassesUsing(String target) {
    return classesUnder("gavel.gateway")
        .flatMap(type -> type.getAccessesFromSelf().stream())
        .filter(access -> access.getTarget().getFullName().matches(target))
        .map(access -> access.getOriginOwner().getName().replaceAll(".*\\.|\\$.*", ""))
        .toList();
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("gavel.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void deterministicCodeHasNoThreadsSocketsOrFiles() {
    noClasses()
        .that()
        .resideInAnyPackage(DETERMINISTIC)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.util.concurrent..",
            "java.net..",
            "java.nio.channels..",
            "java.nio.file..",
            "io.netty..",
            "org.rocksdb..")
        .check(CLASSES);
  }

  @Test
  void deterministicCodeHasNoClockAndNoUnseededRandomness() {
    assertThat(unrepeatableCalls(DETERMINISTIC)).isEmpty();
    assertThat(unrepeatableCalls(packages("storage"))).as("the rule can find one").isNotEmpty();
  }

  private static String[] unrepeatableCalls(String[] packages) {
    return CLASSES.that(resideInAnyPackage(packages)).stream()
        .flatMap(type -> type.getAccessesFromSelf().stream())
        .filter(access -> UNREPEATABLE.matcher(access.getTarget().getFullName()).matches())
        .map(JavaAccess::getDescription)
        .toArray(String[]::new);
  }

  private static String[] packages(String modules) {
    return Arrays.stream(modules.split(" ", 0))
        .map(module -> "gavel." + module + "..")
        .toArray(String[]::new);
  }
}
