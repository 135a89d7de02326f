package gavel.directory;

import gavel.directory.Placement.Member;
import gavel.directory.Placement.Shard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node, with the changes that {@link Placement} has planned so far counted in. */
final class Slot {
  final Member member;
  final List<Shard> held = new ArrayList<>();
  boolean holdsAny;
  int replicas;
  int withSales;
  Load load = Load.NONE;
  boolean receiving;

  /** Whether what it is receiving replaces a lost replica. */
  boolean repairing;

  Slot(Member member) {
    this.member = member;
  }

  boolean available() {
    return member.available();
  }

  boolean isIn(@Nullable String cell) {
    return cell == null || member.cell().equals(cell);
  }

  /** Whether to give it a replica now for the sake of balance, which can wait. */
  boolean hasLeisure() {
    return !receiving && !member.cold();
  }
}
