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
    return logged.toBuilder().clearId().clearConfirmed().clearNamed().build().equals(wanted);
  }

  static Membership confirmed(Membership members, boolean confirmed) {
    return members.hasAbsence()
        ? members.toBuilder()
            .setAbsence(members.getAbsence().toBuilder().setConfirmed(confirmed))
            .build()
        : members;
  }

  static Membership with(Membership members, Absence wanted, long id) {
    return wanted.getAbsentCount() == 0
        ? members.toBuilder().clearAbsence().build()
        : members.toBuilder().setAbsence(wanted.toBuilder().setId(id)).build();
  }
}
