package gavel.auction.state;

import gavel.protocol.auction.Actor.Role;
import gavel.protocol.auction.Command;
import gavel.protocol.auction.Result;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that the steps which clients' commands share need to know of one command.
 *
 * @param role who may send it
 * @param lots those that it names, as it spells them
 * @param isDryRun whether it saves nothing, so that its key is neither looked up nor kept
 * @param isDated whether it is staff's command that counts from when a gateway read it
 * @param mayClose whether it may close or adjust its lot, which a recovery may overrule
 * @param takesRoom whether it stores what no running sale needs, so that a full house is refused
 * @param sharesBidKeys whether it is refused under a key that its sender has used for a bid
 * @param spendKey counts a bidder's new key, or returns the refusal if they have used all of theirs
 * @param passImport whether it need not wait for a committed list. If so, the rows that it needs
 *     have now been moved.
 * @param awaitsImport whether it waits for an import in another phase than that
 */
public record Description(
    Role role,
    Stage stage,
    Awaits awaits,
    Revision revision,
    List<String> lots,
    boolean isDryRun,
    boolean isDated,
    boolean mayClose,
    boolean takesRoom,
    boolean sharesBidKeys,
    Function<Sale, @Nullable Result> spendKey,
    Predicate<Sale> passImport,
    Predicate<Sale> awaitsImport,
    Rule rule) {

  /** The sales that take the command. */
  public enum Stage {
    ANY,
    DRAFT,
    PUBLISHED
  }

  /** The ends for which it waits, if one has passed but may yet move. */
  public enum Awaits {
    NO_END,
    /** Those of its lots. */
    LOTS,
    /** Those, and the ends of the lots that close with them. */
    GROUPS,
    /** Those that would make one of its bids late. */
    BIDS,
    /** Any in the sale that came before it. */
    SALE
  }

  /** How it counts among staff's numbered writes, against which {@code based_on} is checked. */
  public enum Revision {
    NONE,
    /** It is refused if its lots were written meanwhile, but is no write itself. */
    READS_LOTS,
    /** It is a write, though not to the lots that it names. */
    WRITES_SALE,
    WRITES_LOTS
  }

  /** Carries out a command that has passed the shared steps. */
  public interface Rule {
    /**
     * The time is when a gateway read it, if it bids or is dated, or else when the owner first had
     * it.
     */
    Answer apply(Sale sale, Command command, long readAt);
  }

  /** The same, for a command on one lot. */
  public interface LotRule {
    Result apply(Sale sale, Lot lot, Command command);
  }

  public boolean isStaffs() {
    return role != Role.BIDDER;
  }

  /** It takes the four facts that have no usual value, and only a rule completes it. */
  public static final class Builder {
    private final Role role;
    private final Stage stage;
    private final Awaits awaits;
    private final Revision revision;
    private List<String> lots = List.of();
    private boolean dryRun;
    private boolean dated;
    private boolean mayClose;
    private boolean takesRoom;
    private boolean sharesBidKeys;
    private Function<Sale, @Nullable Result> spendKey = _ -> null;
    private Predicate<Sale> passImport = _ -> false;
    private Predicate<Sale> awaitsImport = _ -> false;

    public Builder(Role role, Stage stage, Awaits awaits, Revision revision) {
      this.role = role;
      this.stage = stage;
      this.awaits = awaits;
      this.revision = revision;
    }

    public Builder lots(List<String> lots) {
      this.lots = lots;
      return this;
    }

    public Builder lot(String lot) {
      return lots(List.of(lot));
    }

    public Builder dryRun(boolean dryRun) {
      this.dryRun = dryRun;
      return this;
    }

    public Builder dated(boolean dated) {
      this.dated = dated;
      return this;
    }

    public Builder mayClose() {
      mayClose = true;
      return this;
    }

    public Builder takesRoom(boolean takesRoom) {
      this.takesRoom = takesRoom;
      return this;
    }

    public Builder sharesBidKeys(boolean sharesBidKeys) {
      this.sharesBidKeys = sharesBidKeys;
      return this;
    }

    public Builder spendKey(Function<Sale, @Nullable Result> spendKey) {
      this.spendKey = spendKey;
      return this;
    }

    public Builder passImport(Predicate<Sale> passImport) {
      this.passImport = passImport;
      return this;
    }

    public Builder awaitsImport(Predicate<Sale> awaitsImport) {
      this.awaitsImport = awaitsImport;
      return this;
    }

    public Description run(BiFunction<Sale, Command, Result> rule) {
      return runOrWait((sale, command, _) -> new Answer.Decided(rule.apply(sale, command)));
    }

    /** For a command on one lot, which is refused if the sale lacks that. */
    public Description runOn(WorkingSet workingSet, String id, LotRule rule) {
      return lot(id)
          .run(
              (sale, command) -> {
                Lot lot = workingSet.findLot(sale, id);
                return lot == null ? Code.noSuchLot(id) : rule.apply(sale, lot, command);
              });
    }

    public Description runOrWait(Rule rule) {
      return new Description(
          role,
          stage,
          awaits,
          revision,
          lots,
          dryRun,
          dated,
          mayClose,
          takesRoom,
          sharesBidKeys,
          spendKey,
          passImport,
          awaitsImport,
          rule);
    }
  }
}
