package gavel.cli.operator;

import com.google.protobuf.ByteString;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.state.Cache;
import gavel.auction.state.PastSales;
import gavel.ledger.replication.ShardState;
import gavel.ports.MemoryStore;
import gavel.ports.Packs;
import gavel.protocol.auction.*;
import gavel.protocol.directory.*;
import gavel.protocol.disk.Applied;
import java.io.*;
import java.nio.file.*;
import java.util.*;

/**
 * Copies a backup, and adds finished sales by the real rules, far faster than an API could.
 *
 * <p>Arguments: FROM TO SECRET SALES LOTS cold|retired|unretired. The first sale has 1,000 lots.
 */
final class AgedBackup implements Packs {
  private static final int HOUSES = 16;
  private static final int PIECE_BYTES = 1 << 20;

  private final int shard;
  private final MemoryStore store;
  private final AuctionMachine machine;
  private final BackupFile out;
  private long now;
  private long keys;

  AgedBackup(int shard, MemoryStore store, BackupFile out) {
    this.shard = shard;
    this.store = store;
    this.out = out;
    machine = new AuctionMachine(store, this, AuctionMachine.Listener.NONE, new Cache(4 << 20));
    now = machine.lastStamp();
  }

  public static void main(String[] words) throws IOException {
    int sales = Integer.parseInt(words[3]);
    int lots = Integer.parseInt(words[4]);
    SortedMap<Integer, MemoryStore> stores = new TreeMap<>();
    List<BackupPart> facts = new ArrayList<>();
    Files.createFile(Path.of(words[1]));
    try (var in = BackupInput.open(Path.of(words[0]), List.of(words[2]));
        var out = new BackupFile(Path.of(words[1]))) {
      out.write(BackupPart.parseDelimitedFrom(in));
      for (BackupPart part; !(part = BackupPart.parseDelimitedFrom(in)).hasDigest(); ) {
        Pairs pairs = part.getPairs();
        for (int i = 0; i < pairs.getKeysCount(); i++) {
          stores
              .computeIfAbsent(pairs.getShard(), _ -> new MemoryStore())
              .put(pairs.getKeys(i).toByteArray(), pairs.getValues(i).toByteArray());
        }
        facts.addAll(part.hasFacts() ? List.of(part) : List.of());
      }
      List<Integer> shards = List.copyOf(stores.keySet());
      shards.parallelStream()
          .forEach(
              shard -> {
                var maker = new AgedBackup(shard, stores.put(shard, null), out);
                for (int n = shards.indexOf(shard); n < sales; n += shards.size()) {
                  maker.sell(n, n == 0 ? 1000 : lots);
                  if (!words[5].equals("unretired") && n / shards.size() % 100 == 0) {
                    maker.retire();
                  }
                }
                if (!words[5].equals("unretired")) {
                  maker.retire();
                }
                maker.writeState();
              });
      var placed = Facts.newBuilder().setMore(true);
      for (int n = 0; n < sales; n++) {
        var sale = placed.addFactsBuilder().getSaleBuilder().setSale("past-" + n);
        sale.setHouse(house(n)).setShard(shards.get(n % shards.size())).setFinished(true);
      }
      out.write(BackupPart.newBuilder().setFacts(placed).build());
      for (BackupPart part : facts) {
        out.write(part);
      }
      out.finish(words[2]);
    }
  }

  private static String house(int sale) {
    return "house" + sale / 100 % HOUSES;
  }

  /** Each lot gets one bid, is sold, and is settled. */
  private void sell(int n, int lots) {
    var terms = SaleTerms.newBuilder().setTitle("Fine sale " + n).setCurrency("GBP");
    terms.setRegistration(SaleTerms.Admission.OPEN).setSoftCloseMs(0);
    var list = PutLots.newBuilder();
    List<ByteString> bids = new ArrayList<>();
    for (int lot = 1; lot <= lots; lot++) {
      var spec = list.addLotsBuilder().setLot("" + lot).setOpening(100).setEndsAt(now + 1);
      spec.setTitle("A George III mahogany chest, number " + n + "-" + lot);
      var bid = Bid.newBuilder().setLot("" + lot).setAmount(100);
      bids.add(by(n, "b" + lot % 20, Actor.Role.BIDDER).setBid(bid).build().toByteString());
    }
    apply(by(n, "staff", Actor.Role.ADMIN).setPutSale(terms).build().toByteString());
    apply(by(n, "staff", Actor.Role.ADMIN).setPutLots(list).build().toByteString());
    machine.apply(0, now++, bids);
    machine.apply(0, now, List.of());
    apply(OwnerCommands.closeDue(lots));
    List<Settlement> closes = machine.pendingSettlements(0, lots);
    if (closes.size() != lots || closes.getLast().getBuyer().isEmpty()) {
      throw new IllegalStateException("sale " + n + " did not sell its lots");
    }
    apply(OwnerCommands.settled(closes.stream().map(Settlement::getSequence).toList()));
  }

  private Command.Builder by(int sale, String subject, Actor.Role role) {
    var actor = Actor.newBuilder().setHouse(house(sale)).setSubject(subject).setRole(role);
    return Command.newBuilder().setActor(actor).setSale("past-" + sale).setKey("k" + ++keys);
  }

  private void retire() {
    for (PastSales.Walk walk = machine.past().walk(); !walk.isOver(); ) {
      for (PastUnit unit : walk.step(now, now)) {
        while (machine.past().progress(unit) >= 0) {
          apply(PastSales.retire(unit, 128 << 10));
        }
      }
    }
  }

  private void apply(ByteString command) {
    machine.apply(0, now, List.of(command));
  }

  private void writeState() {
    var applied = Applied.newBuilder().setStamp(now);
    store.put(ShardState.APPLIED, applied.build().toByteArray());
    var piece = Pairs.newBuilder();
    long[] bytes = {0};
    store.scan(
        new byte[] {0},
        new byte[] {(byte) 0xff},
        (key, value) -> {
          piece.addKeys(ByteString.copyFrom(key)).addValues(ByteString.copyFrom(value));
          if ((bytes[0] += key.length + value.length) > PIECE_BYTES) {
            write(piece);
            piece.clear();
            bytes[0] = 0;
          }
          return true;
        });
    write(piece);
  }

  private void write(Pairs.Builder pairs) {
    synchronized (out) {
      try {
        out.write(BackupPart.newBuilder().setPairs(pairs.setShard(shard)).build());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public void put(ByteString id, byte[] pack) {
    ByteString key = ByteString.copyFrom(new byte[] {(byte) 0xff}).concat(id);
    write(Pairs.newBuilder().addKeys(key).addValues(ByteString.copyFrom(pack)));
  }

  @Override
  public byte[] get(ByteString id) {
    return null;
  }

  @Override
  public void delete(ByteString id) {}
}
