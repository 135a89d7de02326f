package gavel.consensus;

import gavel.protocol.raft.Membership;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Questions about a membership, and the single steps from one to the next. */
final class Members {
  private Members() {}

  static Membership ofVoters(Collection<String> voters) {
    if (voters.isEmpty() || voters.contains("")) {
      throw new IllegalArgumentException("a group needs at least one voter, each with a name");
    }
    return Membership.newBuilder().addAllVoters(new TreeSet<>(voters)).build();
  }

  static boolean known(Membership members) {
    return members.getVotersCount() > 0;
  }

  static boolean isVoter(Membership members, String name) {
    return members.getVotersList().contains(name);
  }

  static boolean includes(Membership members, String name) {
    return isVoter(members, name) || members.getLearnersList().contains(name);
  }

  static List<String> all(Membership members) {
    return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
        .toList();
  }

  static boolean isQuorum(Membership members, Predicate<String> agrees) {
    return reachedByQuorum(members, voter -> agrees.test(voter) ? 1 : 0) == 1;
  }

  /** The highest value that a quorum of the voters have reached. */
  static long reachedByQuorum(Membership members, ToLongFunction<String> reached) {
    List<String> voters = members.getVotersList();
    return isJoint(members)
        ? Math.min(
            reachedByMost(minus(voters, members.getJoining()), reached),
            reachedByMost(minus(voters, members.getLeaving()), reached))
        : reachedByMost(voters, reached);
  }

  private static long reachedByMost(List<String> voters, ToLongFunction<String> reached) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = reached.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }

  static boolean isJoint(Membership members) {
    return !members.getJoining().isEmpty();
  }

  /** The same voters, of which a plain majority is a quorum. */
  static Membership plain(Membership members) {
    return members.toBuilder().clearJoining().clearLeaving().build();
  }

  /** Whether a joint membership has only become plain, or one of its halves, or kept its voters. */
  static boolean mayFollowJoint(Membership joint, Membership next) {
    List<String> voters = joint.getVotersList();
    return List.of(voters, minus(voters, joint.getJoining()), minus(voters, joint.getLeaving()))
        .contains(next.getVotersList());
  }

  static Membership withLearner(Membership members, String name) {
    return members.toBuilder()
        .clearLearners()
        .addAllLearners(plus(members.getLearnersList(), name))
        .build();
  }

  static Membership withVoter(Membership members, String name) {
    return without(plain(members), name).toBuilder()
        .clearVoters()
        .addAllVoters(plus(members.getVotersList(), name))
        .build();
  }

  static Membership without(Membership members, String name) {
    return (isVoter(members, name) ? plain(members) : members)
        .toBuilder()
            .clearVoters()
            .clearLearners()
            .addAllVoters(minus(members.getVotersList(), name))
            .addAllLearners(minus(members.getLearnersList(), name))
            .build();
  }

  private static List<String> plus(List<String> names, String name) {
    return Stream.concat(names.stream(), Stream.of(name)).sorted().toList();
  }

  private static List<String> minus(List<String> names, String name) {
    return names.stream().filter(other -> !other.equals(name)).toList();
  }
}
