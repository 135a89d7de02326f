package gavel.directory;

import gavel.ports.Deadlines;
import gavel.ports.Loop;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.Steer;
import gavel.protocol.wire.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells gateways where to steer a sale's clients. Each cell's list, and the pool of broadcasters,
 * comes from the directory's owner down the tree of copies, and runs out on every node at the same
 * time. While there is no owner, the last one is repeated.
 */
final class TargetCache {
  private static final class Entry {
    final List<Consumer<Answer>> waiting = new ArrayList<>();
    Answer answer = ControlAnswers.OK;
    long staleAt = Long.MIN_VALUE;
    boolean isRepeated;

    /** A list that is only repeated has no time left. */
    Answer at(long now) {
      return answer.toBuilder()
          .setAgainMs(isRepeated ? 0 : Math.clamp(staleAt - now, 1, Integer.MAX_VALUE))
          .build();
    }
  }

  private final Loop loop;
  private final DirectoryRecords copy;
  private final DirectoryClient client;
  private final Copier copier;
  private final PeerCalls calls;
  private final Map<Steer, Entry> byQuestion = new HashMap<>();

  TargetCache(
      Loop loop, DirectoryRecords copy, DirectoryClient client, Copier copier, PeerCalls calls) {
    this.copier = copier;
    this.calls = calls;
    this.loop = loop;
    this.copy = copy;
    this.client = client;
  }

  void serve(Steer steer, Consumer<Answer> reply) {
    SalePlacement sale = copy.sale(steer.getSale());
    ShardRecord shard = sale == null ? null : copy.shard(sale.getShard());
    String cell = shard == null ? steer.getCell() : shard.getCell();
    Steer question =
        steer.getPool()
            ? Steer.newBuilder().setPool(true).setRegion(steer.getRegion()).build()
            : Steer.newBuilder().setCell(cell).setRegion(steer.getRegion()).build();
    Entry entry = byQuestion.computeIfAbsent(question, _ -> new Entry());
    if (loop.millis() < entry.staleAt) {
      reply.accept(entry.at(loop.millis()));
      return;
    }
    entry.waiting.add(reply);
    if (entry.waiting.size() == 1) {
      renew(entry, Ask.newBuilder().setSteer(question).build());
    }
  }

  private void renew(Entry entry, Ask ask) {
    Runnable askOwner = () -> client.ask(ask, answer -> answered(entry, answer));
    Node parent = copier.answeringParent();
    if (parent == null) {
      askOwner.run();
      return;
    }
    calls.ask(
        parent,
        ask,
        answer -> {
          if (answer.getAgainMs() > 0) {
            answered(entry, answer);
          } else {
            askOwner.run();
          }
        });
  }

  private void answered(Entry entry, Answer answer) {
    entry.answer = answer.hasTargets() ? answer : entry.answer;
    entry.isRepeated = !answer.hasTargets();
    entry.staleAt = loop.millis() + (entry.isRepeated ? Deadlines.OFFER : answer.getAgainMs());
    List<Consumer<Answer>> waiting = List.copyOf(entry.waiting);
    entry.waiting.clear();
    waiting.forEach(reply -> reply.accept(entry.at(loop.millis())));
  }
}
