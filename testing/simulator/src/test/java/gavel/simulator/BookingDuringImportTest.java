package gavel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import gavel.auction.state.Keys;
import gavel.auction.state.Records;
import gavel.ledger.disk.Database;
import gavel.ledger.disk.Keyspaces;
import gavel.ledger.restore.Restore;
import gavel.ports.Affiliations;
import gavel.ports.Link;
import gavel.protocol.Epoch;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.SaleTerms;
import gavel.protocol.auction.Settlement;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Pairs;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.Reconcile;
import gavel.protocol.directory.ReplicaStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovery's booking meets an import whose rows have yet to move. Each part gets an entry. */
class BookingDuringImportTest {
  private static final String SALE = "spring";
  private static final int LOTS = 1200;
  private static final Settlement BOOKING =
      Settlement.newBuilder()
          .setId(
              "stl_"
                  + HexFormat.of()
                      .formatHex(Records.sha256(Keys.sale(SALE).text("" + LOTS).bytes()), 0, 16))
          .setHouse(Messages.HOUSE)
          .setSale(SALE)
          .setLot("" + LOTS)
          .setOutcome(LotStatus.PASSED)
          .build();

  private final World world = new World(1, null);
  private final Scenario scenario = Scenario.calm(3, 3);
  private final Cluster cluster = new Cluster(world, scenario, new Evidence(world, true));
  private final Operator operator = new Operator(cluster.network, scenario.ledgers());
  private final Clients clients = new Clients(world, cluster.gateways);
  private final List<Fact> facts = new ArrayList<>();
  private int shard;

  @BeforeEach
  void commitAnImport() {
    world.run(10_000);
    var terms =
        SaleTerms.newBuilder().setTitle("T").setCurrency("GBP").setKind(SaleTerms.Kind.LIVE);
    send(Command.newBuilder().setPutSale(terms));
    var pull = Ask.newBuilder().setPull(Pull.getDefaultInstance());
    world.run(1_000);
    facts.addAll(ask(cluster.machines.getFirst(), pull).getFacts().getFactsList());
    shard = facts.stream().filter(Fact::hasSale).findFirst().orElseThrow().getSale().getShard();

    var list = Command.newBuilder();
    for (int lot = 1; lot <= LOTS; lot++) {
      list.getPutLotsBuilder().addLotsBuilder().setLot("" + lot).setTitle("T").setOpening(100);
    }
    this.<Result>await(done -> clients.list(SALE, list, done));
  }

  @Test
  void fromAnOperator() {
    Machine owner = owner();
    long before = replicaOn(owner).getApplied();
    var books = Reconcile.newBuilder().setShard(shard).setSale(SALE).addBookings(BOOKING);

    Answer answer = ask(owner, Ask.newBuilder().setReconcile(books));

    assertThat(answer.getSettledLots()).isOne();
    assertThat(replicaOn(owner).getApplied() - before).isGreaterThan(LOTS / 8);
  }

  @Test
  void inARestore() {
    Machine owner = owner();
    Pairs.Builder backup = Pairs.newBuilder().setShard(shard);
    try (Database.Cursor cursor = Objects.requireNonNull(owner.running()).node().snapshot(shard)) {
      while (Objects.requireNonNull(cursor).next()) {
        backup.addKeys(ByteString.copyFrom(cursor.key()));
        backup.addValues(ByteString.copyFrom(cursor.value()));
      }
    }
    owner.stop(false);
    owner.disk.wipe();
    var tool = new SimProcess(world, cluster.network, "restore", Link.Role.TOOL, () -> 0);
    var spaces = new Keyspaces(tool, owner.disk.open(tool).database(), List.of());
    var restore = new Restore(owner.name, Affiliations.drawId(world.split()), spaces);
    restore.load(backup.build());
    restore.begin(1, Instant.ofEpochMilli(world.time()), facts, () -> {});

    assertThat(restore.reconcile(BOOKING)).isEmpty();

    assertThat(restore.settledLots()).containsEntry(SALE, 1L);
    var saved = restore.finish(1).getCheckpoint().getReplicas(shard).getSave();
    assertThat(saved.getReset().getIndex() - Epoch.start(1)).isGreaterThan(LOTS / 8);
  }

  private Machine owner() {
    return cluster.machines.stream().filter(it -> replicaOn(it).getOwner()).findAny().orElseThrow();
  }

  private ReplicaStatus replicaOn(Machine machine) {
    return Cluster.replicasOn(machine).stream()
        .filter(replica -> replica.getShard() == shard)
        .findAny()
        .orElseThrow();
  }

  private void send(Command.Builder command) {
    this.<Result>await(done -> clients.staff(SALE, command, done));
  }

  private Answer ask(Machine machine, Ask.Builder ask) {
    return await(done -> operator.ask(machine.name, ask, done));
  }

  private <T> T await(Consumer<Consumer<T>> request) {
    List<T> answers = new ArrayList<>();
    request.accept(answers::add);
    assertThat(world.poll(() -> !answers.isEmpty(), 30_000)).isTrue();
    return answers.getFirst();
  }
}
