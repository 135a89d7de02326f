package gavel.directory;

import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Facts;

/** The answers that carry little or nothing. */
final class ControlAnswers {
  static final Answer OK = Answer.getDefaultInstance();
  static final Answer NOT_OWNER = Answer.newBuilder().setStatus(Answer.Status.NOT_OWNER).build();
  static final Answer UPGRADING =
      unavailable("this must wait until every ledger node and gateway has been upgraded")
          .toBuilder()
          .setUpgrading(true)
          .build();

  static final Answer OVERLOADED =
      refused("too many lists are waiting; try again").toBuilder().setOverloaded(true).build();

  private ControlAnswers() {}

  static Answer of(Facts facts) {
    return Answer.newBuilder().setFacts(facts).build();
  }

  static Answer unavailable(String detail) {
    return Answer.newBuilder().setStatus(Answer.Status.UNAVAILABLE).setDetail(detail).build();
  }

  static Answer refused(String detail) {
    return Answer.newBuilder().setStatus(Answer.Status.REFUSED).setDetail(detail).build();
  }
}
