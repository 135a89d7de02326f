package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.NodeRecord;
import gavel.protocol.wire.Node;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the directory's owner, which may be this node, and puts questions to it. */
final class DirectoryClient {
  /** No attempt starts later than this, so that even the last one ends in time. */
  private static final long TIMEOUT_MILLIS = Deadlines.DIRECTORY_CALL - Deadlines.PEER_CALL;

  private static final long RETRY_NANOS = 40_000_000;

  private final Loop loop;
  private final PeerCalls calls;
  private final AddressBook book;
  private @Nullable Node owner;
  private @Nullable Node helper;
  private String localLeader = "";
  private int turn;

  DirectoryClient(Loop loop, PeerCalls calls, AddressBook book) {
    this.loop = loop;
    this.calls = calls;
    this.book = book;
  }

  /** Takes the leader that this node's own replica of the directory knows of, if any. */
  void observe(String leader) {
    if (!leader.isEmpty() && (owner == null || !leader.equals(localLeader))) {
      owner = book.node(leader);
    }
    localLeader = leader;
  }

  Answer redirect() {
    if (owner == null || book.isSelf(owner)) {
      return ControlAnswers.NOT_OWNER;
    }
    return ControlAnswers.NOT_OWNER.toBuilder()
        .setOwner(NodeRecord.newBuilder().setName(owner.getName()).setAddress(owner.getAddress()))
        .build();
  }

  /** Follows redirects and retries until the owner answers or its time runs out. */
  void ask(Ask ask, Consumer<Answer> done) {
    persist(ask, loop.millis() + TIMEOUT_MILLIS, done);
  }

  private void persist(Ask ask, long deadline, Consumer<Answer> done) {
    attempt(
        ask,
        answer -> {
          if (decisive(answer)) {
            done.accept(answer);
          } else if (loop.millis() < deadline) {
            loop.schedule(RETRY_NANOS, () -> persist(ask, deadline, done));
          } else {
            done.accept(
                ControlAnswers.unavailable("the directory has no owner, or no shard is ready"));
          }
        });
  }

  /** Has another node put the question, for when this one's own link to the owner is broken. */
  void attemptThroughAnother(Ask ask, Consumer<Answer> done) {
    if (helper == null) {
      helper = nextContact();
    }
    calls.ask(
        helper,
        ask,
        answer -> {
          helper = decisive(answer) ? helper : null;
          done.accept(answer);
        });
  }

  /** Asks the likeliest node once, and learns from how that went. */
  void attempt(Ask ask, Consumer<Answer> done) {
    Node target = owner == null ? nextContact() : owner;
    calls.ask(
        target,
        ask.toBuilder().setDirect(true).build(),
        answer -> {
          if (answer.hasOwner()) {
            owner = AddressBook.node(answer.getOwner());
          } else if (!decisive(answer) && target.equals(owner)) {
            owner = null;
          }
          done.accept(answer);
        });
  }

  private Node nextContact() {
    List<Node> contacts = book.contacts();
    return contacts.isEmpty() ? book.self() : contacts.get(Math.floorMod(turn++, contacts.size()));
  }

  private static boolean decisive(Answer answer) {
    return answer.getStatus() == Answer.Status.OK
        || answer.getStatus() == Answer.Status.REFUSED
        || answer.getUpgrading();
  }
}
