package gavel.cli;

import gavel.cli.operator.FoundingOrder;
import gavel.gateway.auth.Tokens;
import gavel.storage.LedgerConfig;
import gavel.transport.Authority;
import gavel.transport.NettyNetwork;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Puts a short evening through a private cluster of real processes, while the JVM records one
 * ledger, the gateway and a broadcaster. The launcher keeps the recordings, from which later nodes
 * compile their hot code as they start. The cluster has its own secrets and store, and listens only
 * on loopback.
 */
@Command(
    name = "prepare",
    description = "Records the servers' hot code for this JDK, so that nodes start fast.")
final class PrepareCommand implements Callable<Integer> {
  private static final Duration LONGEST_STEP = Duration.ofMinutes(5);
  private static final int ROUNDS = 3;
  private static final List<String> LEDGERS = List.of("a", "b", "c");
  private static final String TRUSTED = "trusted.jks";
  private static final String JAVA_OPTIONS =
      String.join(
          " ", Tether.FLAG, NettyNetwork.ENCRYPT_LOOPBACK, "-Djavax.net.ssl.trustStore=" + TRUSTED);

  /** An empty folder from the launcher, for each server's {@code .aot} and {@code .classes}. */
  @Option(names = "--into", hidden = true)
  Path folder = Path.of("");

  private final List<Process> started = new CopyOnWriteArrayList<>();
  private Map<String, String> storeEnvironment = Map.of();

  @Override
  public Integer call()
      throws IOException, InterruptedException, GeneralSecurityException, ExecutionException {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> started.forEach(Process::destroyForcibly)));
    Secrets.generate(folder.resolve("secrets"));
    Secrets secrets = Secrets.read(folder.resolve("secrets"));
    var certified = Authority.of(secrets.cluster().getFirst()).server(List.of(Addresses.LOOPBACK));
    Path witnesses = Files.createTempDirectory(LedgerConfig.DEFAULT_WITNESS_DIR, "gavel-training");
    try (var store = new TrainingStore(HttpOptions.jdk(certified))) {
      storeEnvironment = store.environment();
      trustInChildren(secrets);
      record(secrets, store, witnesses);
    } finally {
      delete(witnesses);
    }
    return 0;
  }

  private void record(Secrets secrets, TrainingStore store, Path witnesses)
      throws IOException, InterruptedException, GeneralSecurityException, ExecutionException {
    Path authority = Files.writeString(folder.resolve("ca.pem"), CaCommand.pem(secrets));
    List<String> free = freeAddresses(7);
    String accounts = free.get(3);
    String gateway = free.get(4);
    String broadcaster = free.get(6);
    String ledgers = String.join(",", free.subList(0, 3));
    start(
        false, "accounts --secrets=secrets --tls-name=localhost --data=books --listen=" + accounts);
    String common =
        " --seed=%s --accounts=https://%s/v1/settlements --archive=%s --witness=%s"
            .formatted(ledgers, accounts, TrainingStore.ARCHIVE, witnesses);
    List<String> ledgerCommands =
        LEDGERS.stream()
            .map(
                name ->
                    "ledger --secrets=secrets --name=%s --data=%s --listen=%s%s"
                        .formatted(name, name, free.get(LEDGERS.indexOf(name)), common))
            .toList();
    var founding = new ArrayList<Process>();
    for (String command : ledgerCommands) {
      founding.add(start(false, command));
    }
    var recorded = new HashMap<String, Process>();
    String front =
        " --secrets=secrets --tls-name=localhost --no-balancer --lanes=1 --ledger=%s --listen="
            .formatted(ledgers);
    String rates = " --max-bid-rate=100000 --max-request-rate=100000";
    recorded.put("gateway", start(true, "gateway" + front + gateway + rates));
    recorded.put("broadcaster", start(true, "broadcaster" + front + broadcaster));
    var founders =
        LEDGERS.stream()
            .map(name -> FoundingOrder.founder(name, free.get(LEDGERS.indexOf(name))))
            .toList();
    try (var order = new FoundingOrder(founders, secrets)) {
      await("the ledgers to found a cluster", () -> order.repeat().isPresent());
    }
    // The start that is recorded is the one in a hurry: after a power cut, with no witness.
    await("the ledgers to archive", () -> store.hasNameWith("/runs/"));
    started.removeAll(founding);
    for (Process ledger : founding) {
      ledger.destroyForcibly().waitFor();
    }
    delete(witnesses);
    Files.createDirectory(witnesses);
    recorded.put("ledger", start(true, ledgerCommands.getFirst() + " --monitor=" + free.get(5)));
    for (String command : ledgerCommands.subList(1, LEDGERS.size())) {
      start(false, command);
    }
    await("the ledgers to serve", new ApiClient("http://" + free.get(5), ""));
    await("the gateway to serve", new ApiClient("https://" + gateway, "").trusting(authority));

    SSLContext tls =
        HttpOptions.jdk(SslContextBuilder.forClient().trustManager(authority.toFile()));
    var storm = new TrainingStorm(gateway, tls, new Tokens(secrets.token()));
    for (int round = 0; round < ROUNDS; round++) {
      storm.round();
      awaitCompilers(recorded.values());
    }
    await(
        "the broadcaster to serve",
        new ApiClient("https://" + broadcaster, "").trusting(authority));
    storm.crowd(broadcaster);
    awaitCompilers(recorded.values());
    // A JVM writes its cache as it exits. Unlike the process, its handle leaves the tether open.
    recorded.values().forEach(server -> server.toHandle().destroy());
    for (var server : recorded.entrySet()) {
      finish(server.getValue(), server.getKey());
    }
  }

  /** The client of S3 takes its authorities only from the JDK's store. */
  private void trustInChildren(Secrets secrets) throws IOException, GeneralSecurityException {
    KeyStore trusted = KeyStore.getInstance("JKS");
    trusted.load(null, null);
    trusted.setCertificateEntry("cluster", secrets.authorities().getFirst());
    try (var out = Files.newOutputStream(folder.resolve(TRUSTED))) {
      trusted.store(out, new char[0]);
    }
  }

  private static void delete(Path tree) throws IOException {
    try (Stream<Path> files = Files.walk(tree)) {
      for (Path file : files.toList().reversed()) {
        Files.delete(file);
      }
    }
  }

  /** A method is recorded as hot only once it has been compiled, and then the servers fall idle. */
  private static void awaitCompilers(Collection<Process> servers) throws InterruptedException {
    Poll.until(
        Duration.ofSeconds(10),
        () -> {
          long before = cpuMillis(servers);
          Thread.sleep(250);
          return cpuMillis(servers) - before < 125;
        });
  }

  private static long cpuMillis(Collection<Process> servers) {
    return servers.stream()
        .flatMap(server -> server.info().totalCpuDuration().stream())
        .mapToLong(Duration::toMillis)
        .sum();
  }

  private void finish(Process server, String role) throws IOException, InterruptedException {
    if (!server.waitFor(LONGEST_STEP)) {
      throw new CommandFailure("gave up waiting for the " + role + " to write its cache");
    }
    EagerClasses.write(folder.resolve(server.pid() + ".inits"), folder.resolve(role + ".classes"));
  }

  private void await(String what, ApiClient node) throws InterruptedException {
    await(what, () -> node.get("/readyz").ok());
  }

  private void await(String what, Poll.Condition done) throws InterruptedException {
    Poll.Condition anyStopped = () -> !started.stream().allMatch(Process::isAlive);
    if (!Poll.until(LONGEST_STEP, () -> anyStopped.holds() || done.holds()) || anyStopped.holds()) {
      throw new CommandFailure("gave up waiting for " + what);
    }
  }

  private Process start(boolean recorded, String words) throws IOException {
    var command = new ArrayList<>(List.of(words.split(" ")));
    command.addFirst(Path.of(System.getProperty("gavel.home"), "gavel").toString());
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().keySet().removeIf(name -> name.matches("(GAVEL|AWS)_.*"));
    builder.environment().putAll(storeEnvironment);
    builder.environment().put("GAVEL_JAVA_OPTS", JAVA_OPTIONS);
    // Only a ledger with four has threads for its links.
    builder.environment().put("GAVEL_CORES", recorded && words.startsWith("ledger") ? "4" : "2");
    builder.environment().put("GAVEL_PREPARE", recorded ? "record" : "no");
    started.add(builder.redirectErrorStream(true).redirectOutput(Redirect.INHERIT).start());
    return started.getLast();
  }

  private static List<String> freeAddresses(int count) throws IOException {
    var sockets = new ArrayList<ServerSocket>();
    while (sockets.size() < count) {
      sockets.add(new ServerSocket(0, 1, InetAddress.ofLiteral(Addresses.LOOPBACK)));
    }
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    return sockets.stream().map(each -> Addresses.LOOPBACK + ":" + each.getLocalPort()).toList();
  }
}
