package gavel.load.fault;

import gavel.load.fault.Stage.Shard;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Freezes across the first lot's end, as a rule too briefly for an election. */
final class StallFaults {
  private static final long BEFORE = 270_000;
  private static final long AFTER = 20_000;

  private StallFaults() {}

  static void stallOwner(Stage stage) throws IOException, InterruptedException {
    stall(stage, shard -> List.of(shard.owner()));
  }

  static void stallFollowers(Stage stage) throws IOException, InterruptedException {
    stall(stage, Shard::followers);
  }

  private static void stall(Stage stage, Function<Shard, List<String>> victims)
      throws IOException, InterruptedException {
    long end = stage.workload.lots().getFirst().endsAt();
    List<String> names = victims.apply(stage.shardAt(end - BEFORE, stage.hotSale()));
    stage.cluster.signal("STOP", names);
    long from = stage.now();
    stage.waitUntil(end + AFTER);
    stage.cluster.signal("CONT", names);
    stage.musts().figure("stalled_before_end_ms", (end - from) / 1000);
    stage.musts().lateBidsRefused();
  }
}
