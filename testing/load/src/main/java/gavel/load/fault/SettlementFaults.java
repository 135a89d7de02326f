package gavel.load.fault;

import static gavel.load.fault.Stage.SECOND;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** Faults on the way from a close to its booking. They strike as the closing lots fall due. */
final class SettlementFaults {
  private SettlementFaults() {}

  /** It dies with some settlements booked and others in flight. */
  static void receiverDown(Stage stage) throws IOException, InterruptedException {
    String receiver = receiver(stage);
    stage.waitUntil(stage.peak() + someTime(stage));
    stage.cluster.kill(List.of(receiver));
    stage.waitFor(6 * SECOND);
    stage.cluster.start(receiver);
    stage.musts().errorsOnly();
  }

  /** It runs for a moment every two seconds. */
  static void receiverSlow(Stage stage) throws IOException, InterruptedException {
    String receiver = receiver(stage);
    stage.waitUntil(stage.peak() - 100_000);
    for (int i = 0; i < 4; i++) {
      stage.cluster.pause(receiver);
      stage.waitFor(2 * SECOND);
      stage.cluster.resume(receiver);
      stage.waitFor(20_000);
    }
    stage.musts().errorsOnly();
  }

  /** It books what it is sent, but nothing that it says gets out. */
  static Fault.Script receiverLosesReplies(Stage stage) throws IOException, InterruptedException {
    int port = stage.cluster.node(receiver(stage)).port();
    stage.firewall().open(port);
    return _ -> {
      stage.waitUntil(stage.peak() - 100_000);
      stage.firewall().muteServer(port);
      stage.waitFor(15 * SECOND);
      stage.firewall().close();
      stage.musts().errorsOnly();
    };
  }

  /** The seed picks the moment, so different runs catch different steps. */
  static void killOwnerClosing(Stage stage) throws IOException, InterruptedException {
    long time = stage.peak() + someTime(stage);
    stage.cluster.kill(List.of(stage.shardAt(time, stage.closingSale()).owner()));
    stage.musts().errorsOnly();
  }

  /** The receiver books settlements, and the owner dies before it can log that. */
  static void killOwnerSettling(Stage stage) throws IOException, InterruptedException {
    String receiver = receiver(stage);
    stage.waitUntil(stage.peak() - 100_000);
    stage.cluster.pause(receiver);
    String owner = stage.shardAt(stage.peak() + SECOND, stage.closingSale()).owner();
    // The owner's requests now wait in the receiver's sockets.
    stage.cluster.pause(owner);
    stage.cluster.resume(receiver);
    stage.waitFor(SECOND / 2);
    stage.cluster.kill(List.of(owner));
    stage.musts().errorsOnly();
  }

  private static String receiver(Stage stage) throws IOException {
    return stage.cluster.names("accounts").getFirst();
  }

  private static long someTime(Stage stage) {
    return new SplittableRandom(stage.workload.plan().seed()).nextLong(-5_000, 150_000);
  }
}
