package gavel.consensus;

import gavel.protocol.raft.Absence;
import gavel.protocol.raft.Membership;
import java.util.List;

/** Questions about the absence in a membership, and the single steps from one to the next. */
final class Absentees {
  private Absentees() {}

  static boolean isAbsent(Membership members, String name) {
    return members.getAbsence().getAbsentList().contains(name);
  }

  static List<String> present(Membership members) {
    return Members.all(members).stream().filter(name -> !isAbsent(members, name)).toList();
  }

  /** Whether this member must make no quorum with the absent, unless it has been released. */
  static boolean binds(Membership members, String name) {
    Absence absence = members.getAbsence();
    return absence.hasStore() ? !isAbsent(members, name) : absence.getLeaver().equals(name);
  }

  /** The absence, if it is this member's leave, and otherwise the default one. */
  static Absence leaveOf(Membership members, String name) {
    Absence absence = members.getAbsence();
    return absence.getLeaver().equals(name) ? absence : Absence.getDefaultInstance();
  }

  /** Whether the two name the same members, and bind the same. */
  static boolean areAlike(Absence logged, Absence wanted) {
    Absence.Builder plain = logged.toBuilder().clearId().clearConfirmed().clearNamed();
    return plain.clearRenewals().clearRenewalsConfirmed().build().equals(wanted);
  }

  /** Whether every present member has synced it, and its last renewal. */
  static boolean isFullyConfirmed(Absence absence) {
    return absence.getConfirmed() && absence.getRenewalsConfirmed() == absence.getRenewals();
  }

  static Membership renewed(Membership members) {
    Membership.Builder next = members.toBuilder();
    next.getAbsenceBuilder().setRenewals(members.getAbsence().getRenewals() + 1);
    return next.build();
  }

  static Membership confirmed(Membership members, boolean confirmed) {
    if (!members.hasAbsence()) {
      return members;
    }
    Absence.Builder absence = members.getAbsence().toBuilder().setConfirmed(confirmed);
    if (confirmed) {
      absence.setRenewalsConfirmed(absence.getRenewals());
    }
    return members.toBuilder().setAbsence(absence).build();
  }

  static Membership with(Membership members, Absence wanted, long id) {
    return wanted.getAbsentCount() == 0
        ? members.toBuilder().clearAbsence().build()
        : members.toBuilder().setAbsence(wanted.toBuilder().setId(id)).build();
  }
}
