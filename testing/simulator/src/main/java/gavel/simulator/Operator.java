package gavel.simulator;

import gavel.directory.Vouching;
import gavel.ports.Link;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Drain;
import gavel.protocol.directory.Inspect;
import gavel.protocol.directory.NodeStatus;
import gavel.protocol.directory.Vouch;
import gavel.protocol.wire.Message;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Gives operators' commands. A fault may swallow any request. */
final class Operator {
  private static final int SURVEY_MILLIS = 200;
  private static final int LEAVE_MILLIS = 3000;

  /** The nodes that answered, and the newest copy of the directory among them. */
  static final class Survey {
    final Map<String, NodeStatus> statuses = new TreeMap<>();
    Answer.Inspection newest = Answer.Inspection.getDefaultInstance();

    private void add(Answer.Inspection inspection) {
      NodeStatus status = inspection.getStatus();
      statuses.put(status.getNode().getName(), status);
      if (status.getRevision() > newest.getStatus().getRevision()) {
        newest = inspection;
      }
    }
  }

  /** As the option of {@code gavel vouch}. */
  boolean withoutArchive;

  private final World world;
  private final SimProcess tool;
  private final List<String> ledgers;
  private boolean hasVouched;

  Operator(SimNetwork network, List<String> ledgers) {
    this.world = network.world;
    this.tool = new SimProcess(world, network, "operator", Link.Role.TOOL, () -> 0);
    this.ledgers = ledgers;
  }

  void drain(String node, boolean draining) {
    Drain.Builder drain = Drain.newBuilder().setNode(node).setUndo(!draining);
    ask(world.pick(ledgers), Ask.newBuilder().setDrain(drain), _ -> {});
  }

  /** Runs {@code gavel leave}. */
  void leave(String node, Runnable done) {
    leave(node, world.time() + LEAVE_MILLIS, done);
  }

  private void leave(String node, long deadline, Runnable done) {
    List<Answer.Status> answers = new ArrayList<>();
    ask(
        node,
        Ask.newBuilder().setLeave(Ask.Empty.getDefaultInstance()),
        it -> answers.add(it.getStatus()));
    world.after(
        SURVEY_MILLIS,
        () -> {
          if (answers.contains(Answer.Status.OK) || world.time() >= deadline) {
            done.run();
          } else {
            leave(node, deadline, done);
          }
        });
  }

  void survey(Consumer<Survey> done) {
    var survey = new Survey();
    for (String ledger : ledgers) {
      Ask.Builder inspect = Ask.newBuilder().setInspect(Inspect.getDefaultInstance());
      ask(ledger, inspect, answer -> survey.add(answer.getInspection()));
    }
    world.after(SURVEY_MILLIS, () -> done.accept(survey));
  }

  /** Why a node does not go on, as {@code gavel status} would show it. */
  String waitingOf(String node) {
    var waiting = new StringBuilder();
    ask(
        node,
        Ask.newBuilder().setInspect(Inspect.getDefaultInstance()),
        answer -> waiting.append(answer.getInspection().getStatus().getWaiting()));
    world.run(SURVEY_MILLIS);
    return waiting.toString();
  }

  Vouching plan(List<String> lost, Survey survey) {
    Instant now = Instant.ofEpochMilli(world.time());
    boolean fromArchive = !withoutArchive && Vouching.hasArchive(survey.statuses);
    return new Vouching(
        lost, survey.statuses, survey.newest.getShardsList(), 0, fromArchive, !fromArchive, now);
  }

  /** Runs {@code gavel vouch}, and again whenever it refuses to begin, while that is wanted. */
  void vouch(List<String> lost, BooleanSupplier wanted) {
    survey(
        survey -> {
          Vouching vouching = plan(lost, survey);
          if (!vouching.shards().isEmpty() && vouching.absentees(survey.statuses).isEmpty()) {
            repeat(vouching, wanted);
          } else if (wanted.getAsBoolean()) {
            vouch(lost, wanted);
          }
        });
  }

  private void repeat(Vouching vouching, BooleanSupplier wanted) {
    survey(
        survey -> {
          if (wanted.getAsBoolean() && !vouching.isDone(survey.statuses)) {
            vouching
                .request(survey.statuses)
                .ifPresent(vouch -> survey.statuses.keySet().forEach(node -> tell(node, vouch)));
            repeat(vouching, wanted);
          }
        });
  }

  boolean hasVouched() {
    return hasVouched;
  }

  void tell(String node, Vouch vouch) {
    hasVouched = true;
    ask(node, Ask.newBuilder().setVouch(vouch), _ -> {});
  }

  void ask(String node, Ask.Builder ask, Consumer<Answer> done) {
    askWhile(
        node,
        ask,
        answer -> {
          done.accept(answer);
          return false;
        });
  }

  /** Asks on one link for as long as {@code goOn} says so. It may change the question. */
  void askWhile(String node, Ask.Builder ask, Predicate<Answer> goOn) {
    tool.dial(
        node,
        new Link.Listener() {
          @Override
          public void opened(Link link) {
            link.send(Message.newBuilder().setControl(Control.newBuilder().setAsk(ask)).build());
          }

          @Override
          public void received(Link link, Message message) {
            if (message.hasControl() && goOn.test(message.getControl().getAnswer())) {
              opened(link);
            } else {
              link.close();
            }
          }

          @Override
          public void closed(Link link) {}
        });
  }
}
