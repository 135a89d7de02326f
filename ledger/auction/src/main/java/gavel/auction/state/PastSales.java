package gavel.auction.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.OwnerCommand;
import gavel.protocol.auction.PastUnit;
import gavel.protocol.auction.Retire;
import gavel.protocol.auction.Revive;
import gavel.protocol.auction.store.Packed;
import gavel.protocol.auction.store.SaleRecord;
import gavel.protocol.auction.store.SaleState;
import gavel.protocol.house.HouseState;
import gavel.protocol.house.Retention;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What an owner reads to decide on {@link Retirements}, and the commands that it then logs. */
public final class PastSales {
  /** The rows that a walk's step may read. Judging a block counts as {@link #BLOCK_COST}. */
  private static final int STEP_ROWS = 256;

  private static final int BLOCK_COST = 128;
  private static final int SALE_COST = 8;

  /** Each revives a sale, whose blocks are packed again only at the end of the walk. */
  private static final int ERASURES_A_WALK = 1000;

  private final WorkingSet workingSet;
  private final PackedStore store;
  private final Retirements retirements;

  PastSales(WorkingSet workingSet, PackedStore store, Retirements retirements) {
    this.workingSet = workingSet;
    this.store = store;
    this.retirements = retirements;
  }

  /**
   * The only way to a packed row. It is empty if the replica lacks a pack, which is then fetched.
   * Not for use in the middle of an entry.
   */
  public <T> Optional<T> read(Supplier<T> read) {
    try {
      return store.readPast(read);
    } finally {
      workingSet.trim();
    }
  }

  public boolean isRetired(String id) {
    Sale sale = store.hasPacks ? workingSet.findUnfoldedSale(id) : null;
    workingSet.trim();
    return sale != null && sale.state.getRetired() && !sale.state.getDeleted();
  }

  /** Whether its bidders' details are being erased. */
  public boolean isPartlyErased(String id) {
    Sale sale = workingSet.findSale(id);
    workingSet.trim();
    return sale != null && !sale.state.getSweptThrough().isEmpty();
  }

  public boolean isErasedAndUnpacked(String id) {
    Sale sale = workingSet.findSale(id);
    workingSet.trim();
    return sale != null && sale.state.getDetailsErased() && !sale.state.getPacked();
  }

  /** Adds the next few units with such a pack. Returns what to go on after, or nothing. */
  public ByteString findUnits(ByteString after, Predicate<ByteString> test, List<PastUnit> found) {
    return workingSet.records.scanSome(
        List.of(Keys.packed()),
        after,
        STEP_ROWS,
        (key, value) -> {
          var packs = Records.parse(value, Packed.parser()).getPacksList();
          if (packs.stream().map(Packed.Pack::getId).anyMatch(test)) {
            found.add(PastUnits.ofPacked(key));
          }
        });
  }

  public List<String> salesIn(PastUnit unit) {
    List<String> sales = workingSet.deletions.salesIn(unit);
    workingSet.trim();
    return sales;
  }

  /** Whether steps would be taken now. */
  public boolean mayRetireAny() {
    return workingSet.shard.features().retiresSales() && retirements.mayRetireAny();
  }

  /** Whether a recovery awaits the books, and so lets no sale retire. */
  public boolean isRecovering() {
    return retirements.isRecovering();
  }

  /** A sale's own unit, and then the blocks of its events that have packs. */
  public List<PastUnit> unitsOf(String id) {
    List<PastUnit> units = new ArrayList<>(List.of(PastUnits.sale(id)));
    // The sale's own rows say where its events are.
    Sale sale = Objects.requireNonNull(workingSet.findUnfoldedSale(id));
    read(() -> retirements.packedBlocks(sale)).ifPresent(units::addAll);
    return units;
  }

  public List<ByteString> packsOf(PastUnit unit) {
    return store.packed(unit).getPacksList().stream().map(Packed.Pack::getId).toList();
  }

  /** Whether it has rows left to pack, and a step would take them. */
  public boolean mayPack(String id) {
    Sale sale = Objects.requireNonNull(workingSet.findUnfoldedSale(id));
    workingSet.trim();
    return !sale.state.getPacked() && Retirements.mayRetire(sale.state);
  }

  /** Whether it has no open lot and has not been deleted, and so will retire. */
  public boolean isFinished(String id) {
    Sale sale = Objects.requireNonNull(workingSet.findUnfoldedSale(id));
    workingSet.trim();
    return Listings.isFinished(sale.state) && !sale.state.getDeleted();
  }

  /** How many packs a unit has so far, or -1 once it has no step left. */
  public int progress(PastUnit unit) {
    Packed packed = store.packed(unit);
    boolean unused = workingSet.deletions.isUnused(unit);
    return packed.getComplete() && !unused ? -1 : packed.getPacksCount();
  }

  public static ByteString retire(PastUnit unit, int packBytes) {
    var step = Retire.newBuilder().setUnit(unit).setPackBytes(packBytes);
    return command(OwnerCommand.newBuilder().setRetire(step));
  }

  /**
   * The next commands that revive a retired sale, up to about this size. There are none while this
   * replica lacks the pack that the first needs.
   */
  public List<ByteString> revival(String id, int bytes) {
    List<ByteString> steps = new ArrayList<>();
    // Those before a missing pack are kept, or they may have turned cold again when it comes.
    var _ = read(() -> addSteps(id, bytes, steps));
    return steps;
  }

  private int addSteps(String id, int bytes, List<ByteString> steps) {
    PastUnit own = PastUnits.sale(id);
    int room = addSteps(own, bytes, steps);
    if (room > 0) {
      Sale sale = Objects.requireNonNull(workingSet.findUnfoldedSale(id));
      for (PastUnit block : retirements.packedBlocks(sale)) {
        room = addSteps(block, room, steps);
      }
    }
    if (room > 0) {
      steps.add(revive(own, ByteString.EMPTY));
    }
    return room;
  }

  private int addSteps(PastUnit unit, int bytes, List<ByteString> steps) {
    int room = bytes;
    Packed packed = store.packed(unit);
    for (int i = packed.getPacksCount() - 1; i >= 0 && room > 0; i--) {
      steps.add(revive(unit, UnsafeByteOperations.unsafeWrap(store.pack(packed, i))));
      room -= steps.getLast().size();
    }
    return room;
  }

  private static ByteString revive(PastUnit unit, ByteString pack) {
    var step = Revive.newBuilder().setUnit(unit).setPack(pack);
    return command(OwnerCommand.newBuilder().setRevive(step));
  }

  private static ByteString command(OwnerCommand.Builder owner) {
    return Command.newBuilder().setOwner(owner).build().toByteString();
  }

  public List<ByteString> packsAfter(ByteString id, int most) {
    return store.packsAfter(id, most);
  }

  public boolean refersToPack(ByteString id) {
    return store.refersTo(id);
  }

  public Walk walk() {
    return new Walk();
  }

  /** One pass over the sales and then the logs' blocks, in steps of bounded work. */
  public final class Walk {
    private byte @Nullable [] nextSale = Keys.saleStates().bytes();
    private byte @Nullable [] nextHouse = Keys.openLogRows().bytes();
    private long nextBlock;
    private int budget;
    private int erasuresLeft = ERASURES_A_WALK;
    private final List<String> expired = new ArrayList<>();

    private Walk() {}

    public boolean isOver() {
      return nextHouse == null;
    }

    /**
     * Some units that can be retired, or none. Retire them before the next step.
     *
     * @param quietSince a sale with a later event is left
     * @param now by which houses' periods are judged
     */
    public List<PastUnit> step(long quietSince, long now) {
      List<PastUnit> found = new ArrayList<>();
      budget = STEP_ROWS;
      if (nextSale != null) {
        findSales(nextSale, quietSince, now, found);
      } else if (nextHouse != null) {
        findBlocks(nextHouse, found);
      }
      workingSet.trim();
      return found;
    }

    /** The sales that steps have found to be past a period of their house's. */
    public List<String> takeExpired() {
      List<String> taken = List.copyOf(expired);
      expired.clear();
      return taken;
    }

    private boolean hasExpired(String id, SaleState state, long now) {
      String house = workingSet.records.get(Keys.sale(id), SaleRecord.parser()).getHouse();
      Retention kept = workingSet.houses.of(house).getRetention();
      return workingSet.deletions.hasExpired(id, state, kept, now)
          || (workingSet.deletions.hasExpiredDetails(state, kept, now) && erasuresLeft-- > 0);
    }

    private void findSales(byte[] from, long quietSince, long now, List<PastUnit> found) {
      boolean anyPeriod =
          workingSet.houses.all().values().stream().anyMatch(HouseState::hasRetention);
      nextSale = null;
      store.scan(
          from,
          Keys.saleStates().end(),
          (key, value) -> {
            if (budget-- <= 0) {
              nextSale = key;
              return false;
            }
            SaleState state = Records.parse(value, SaleState.parser());
            String id = Keys.saleStates().textIn(key);
            budget -= anyPeriod ? 1 : 0;
            if (!state.getDeleted()
                && (!state.getSweptThrough().isEmpty()
                    || (anyPeriod && hasExpired(id, state, now)))) {
              expired.add(id);
            } else if (!state.getPacked() && Retirements.mayRetire(state)) {
              budget -= SALE_COST;
              if (state.getRetired() || lastEventAt(id) <= quietSince) {
                found.add(PastUnits.sale(id));
              }
            }
            return true;
          });
    }

    private long lastEventAt(String id) {
      return workingSet.history.lastEventAt(
          Objects.requireNonNull(workingSet.findUnfoldedSale(id)));
    }

    private void findBlocks(byte[] from, List<PastUnit> found) {
      var log = workingSet.records.first(Keys.openLogRows(), ByteString.copyFrom(from));
      if (log == null) {
        nextHouse = null;
        return;
      }
      byte[] key = log.getKey();
      String house = new String(key, 1, key.length - 2, StandardCharsets.UTF_8);
      long blocks = PastUnits.blockOf(workingSet.history.end(house));
      for (; nextBlock < blocks && budget > 0; nextBlock++, budget--) {
        PastUnit block = PastUnits.block(house, nextBlock);
        int packs = progress(block);
        budget -= packs == 0 ? BLOCK_COST : workingSet.deletions.hasAny() ? SALE_COST : 0;
        if (packs > 0 || (packs == 0 && retirements.describeIfUnneeded(block).isPresent())) {
          found.add(block);
        }
      }
      nextHouse = key;
      if (nextBlock >= blocks) {
        nextBlock = 0;
        nextHouse = Arrays.copyOf(key, key.length + 1);
      }
    }
  }
}
