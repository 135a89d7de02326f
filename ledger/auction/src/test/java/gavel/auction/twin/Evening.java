package gavel.auction.twin;

import static gavel.auction.Saleroom.code;
import static gavel.auction.Saleroom.parse;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.Replicas;
import gavel.auction.Saleroom;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.LotStatus;
import gavel.protocol.auction.Result;
import gavel.protocol.auction.Settlement;
import gavel.protocol.auction.Withdraw;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Three sales on one shard and their twins, with pauses, faults and retries. */
final class Evening {
  /** The oldest format whose bids know nothing of charges by source. */
  private static final int BEFORE_SOURCES = 5;

  private static final int STALL_MS = 600;

  private record Answered(ByteString command, ByteString result) {}

  final Random random;
  final Saleroom room;
  private final Replicas replicas;
  private final Tally tally;
  private final List<Draws> sales = new ArrayList<>();
  private final List<Answered> answered = new ArrayList<>();
  private final List<ByteString> entry = new ArrayList<>();
  private final List<Consumer<Result>> checks = new ArrayList<>();
  private final List<Supplier<String>> story = new ArrayList<>();
  private final boolean beginsOld;
  private final boolean checksEveryStep;
  private long stamp;
  private long lastGapEnd;
  private long lastGapLength;
  private long settlements;

  Evening(long seed, Tally tally, boolean checksEveryStep) {
    this.checksEveryStep = checksEveryStep;
    this.tally = tally;
    random = new Random(new SplittableRandom(seed).nextLong());
    beginsOld = random.nextInt(4) == 0;
    replicas = new Replicas(random, beginsOld ? BEFORE_SOURCES : AuctionMachine.FORMAT);
    room = replicas.room;
    stamp = room.now;
  }

  void run() {
    for (String id : List.of("s1", "s2", "s3")) {
      Twin.Kind kind =
          beginsOld ? pick(Twin.Kind.TIMED, Twin.Kind.OPEN_BOOK) : pick(Twin.Kind.values());
      sales.add(new Draws(this, id, kind, beginsOld));
      sales.getLast().begin();
    }
    if (beginsOld) {
      sendOwners(OwnerCommands.upgrade());
    }
    sales.forEach(Draws::itemise);
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(30)) {
        case 0 -> failOver(pick(0, 300, 700, 1_999, 2_000, 9_000, 400_000));
        case 1 -> closeSome(pick(0, 0, 500, 3_000));
        case 2 -> closeAll(() -> pick(0, 0, 500, 3_000));
        case 3 -> retry(oneOf(answered));
        default -> commands();
      }
    }
    sales.forEach(Draws::finish);
    sales.forEach(draws -> withdrawInAStall(draws.sale));
    sales.forEach(draws -> new Comparison(room, draws.sale).all());
    replicas.assertSameBytes();
  }

  /** The commands so far, for a failure's report. */
  String story() {
    return String.join("\n", story.stream().map(Supplier::get).toList());
  }

  private void commands() {
    advance(random.nextInt(40) == 0 ? 5_000 : pick(0, 1, 100, 500, 1_000), false);
    int before = answered.size();
    Draws last = oneOf(sales);
    for (int n = random.nextInt(5); n > 0; n--) {
      last = random.nextBoolean() ? last : oneOf(sales);
      last.next();
    }
    flush();
    if (random.nextInt(8) == 0) {
      new Comparison(room, last.sale).unsettled();
    }
    if (checksEveryStep) {
      answered.stream().skip(before).toList().forEach(this::retry);
      sales.forEach(draws -> new Comparison(room, draws.sale).unsettled());
    }
  }

  /** Frees a client just before the end of a lot on which they wait, but logs that just after. */
  private void withdrawInAStall(Twin sale) {
    for (TwinLot awaited : sale.unclosed()) {
      for (TwinLot led : sale.unclosed()) {
        if (sale.isTimed()
            && sale.clock.pausedAt == 0
            && awaited.held.containsKey(led.leader)
            && room.now < awaited.end
            && awaited.end + STALL_MS < led.end) {
          long readAt = awaited.end - 1;
          while (room.now < readAt) {
            advance(Math.min(1_000, readAt - room.now), false);
            flush();
          }
          advance(STALL_MS, false);
          sale.book.asOf(readAt, () -> sale.corrections.withdraw(led));
          expect(sale, room.staff().setWithdraw(Withdraw.newBuilder().setLot(led.id)), true);
          flush(STALL_MS);
          flush();
          return;
        }
      }
    }
  }

  /** Adds a command to the next entry. */
  void send(Twin sale, Command.Builder command, Consumer<Result> check) {
    Command sent = command.setSale(sale.id).build();

    entry.add(sent.toByteString());
    long at = room.now;
    checks.add(
        result -> {
          story.add(
              () ->
                  at
                      + " "
                      + TextFormat.printer().emittingSingleLine(true).printToString(sent)
                      + "=> "
                      + outcome(result));
          tally.add(sale.kind, sent, result);
          check.accept(result);
        });
  }

  /** The answer must have this code, or this standing if it is a receipt. */
  void expect(Twin sale, Command.Builder command, String outcome) {
    send(
        sale,
        command,
        result ->
            assertThat(outcome(result))
                .as("%s, %s", Tally.name(command), result.getRefusal().getDetail())
                .isEqualTo(outcome));
  }

  void expect(Twin sale, Command.Builder command, boolean allowed) {
    send(
        sale,
        command,
        result ->
            assertThat(!result.hasRefusal())
                .as("%s, %s", Tally.name(command), result.getRefusal().getDetail())
                .isEqualTo(allowed));
  }

  /** Applies a command at once, and never again, since its answer is not kept. */
  Result sendOnce(Twin sale, Command.Builder command) {
    expect(sale, command, "");
    flush();
    return parse(answered.removeLast().result());
  }

  private static String outcome(Result result) {
    if (!result.hasReceipt()) {
      return code(result);
    }
    String standing = result.getReceipt().getLeading() ? "leading" : "outbid";
    return result.getReceipt().getPrice() == 0 ? "held" : standing;
  }

  private void sendOwners(ByteString command) {
    story.add(() -> "the owner's command");
    replicas.apply(List.of(command));
    stamp = room.now;
  }

  /** Applies the entry. Call before reading the machine. */
  void flush() {
    flush(0);
  }

  private void flush(int waitedMs) {
    List<ByteString> results = replicas.apply(entry, waitedMs);
    for (int i = 0; i < entry.size(); i++) {
      checks.get(i).accept(parse(results.get(i)));
      answered.add(new Answered(entry.get(i), results.get(i)));
    }
    entry.clear();
    checks.clear();
    stamp = room.now;
    sales.forEach(draws -> draws.sale.book.placeWaiting());
  }

  /** Applies the entry, and then lets a millisecond pass. */
  void tick() {
    flush();
    advance(1, false);
  }

  private void failOver(long gap) {
    boolean planned = random.nextInt(5) == 0;
    advance(gap, !planned);
    sendOwners(OwnerCommands.takeOver(planned));
  }

  /** Tells the twins of the time that passes before the next entry. */
  private void advance(long elapsed, boolean failover) {
    room.now += elapsed;
    sales.forEach(draws -> draws.sale.now = room.now);
    boolean anyOpen =
        sales.stream().anyMatch(draws -> draws.sale.isTimed() && !draws.sale.unclosed().isEmpty());
    if (anyOpen && (failover || elapsed >= 2_000)) {
      boolean runsOn = stamp - lastGapEnd < 2_000;
      lastGapLength = runsOn ? lastGapLength + elapsed : elapsed;
      lastGapEnd = room.now;
      sales.forEach(
          draws -> draws.sale.clock.gap(stamp, room.now, elapsed == 0 ? 0 : lastGapLength, runsOn));
    }
    assertThat(room.machine.needsTicks()).isEqualTo(anyOpen);
  }

  /** One batch, which may close only lots that the twin says are due. */
  private void closeSome(int elapsed) {
    long cutoff = stamp;
    advance(elapsed, false);
    sendOwners(OwnerCommands.closeDue(1 + random.nextInt(3)));
    for (Settlement settlement : room.machine.pendingSettlements(settlements, 1_000)) {
      settlements++;
      Twin sale = sales.get(Integer.parseInt(settlement.getSale().substring(1)) - 1).sale;
      TwinLot lot = sale.lot(settlement.getLot());
      if (!lot.isClosed()) {
        assertThat(sale.clock.isDue(lot, cutoff)).isTrue();
        assertThat(sale.book.holdsTheClose(lot)).as("a bid waits for %s", lot.id).isFalse();
        sale.accounts.close(lot);
        story.add(() -> "closed " + sale.id + " " + lot.id);
      }
      if (settlement.getAdjusts().isEmpty()) {
        boolean sold = lot.status == LotStatus.SOLD;
        assertThat(settlement)
            .extracting(Settlement::getOutcome, Settlement::getBuyer, Settlement::getHammer)
            .containsExactly(lot.status, sold ? lot.leader : "", sold ? lot.price * lot.pieces : 0);
      }
    }
    sales.forEach(draws -> draws.sale.book.placeWaiting());
  }

  /** Once the machine says that nothing is due, nothing may be. */
  void closeAll(IntSupplier elapsed) {
    for (int batch = 0; room.machine.nextDeadline() <= stamp; batch++) {
      assertThat(batch).as("closing makes progress").isLessThan(300);
      closeSome(elapsed.getAsInt());
    }
    for (Draws draws : sales) {
      assertThat(draws.sale.lots.values()).noneMatch(lot -> draws.sale.clock.isDue(lot, stamp));
    }
  }

  private void retry(Answered old) {
    assertThat(replicas.apply(List.of(old.command()))).containsExactly(old.result());
  }

  @SafeVarargs
  final <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
