import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.report.RaftNodeReport;
import io.microraft.statemachine.StateMachine;
import io.netty.channel.EventLoop;
import gavel.transport.Sockets;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** MicroRaft on one Netty loop. It comes with no transport or file store, so those are ours. */
public final class MicroRaftNode implements StateMachine, RaftNodeExecutor {
  /** Its timeouts are whole seconds, so its clock runs fast: one of them is a 50 ms heartbeat. */
  private static final int SPEED = 20;

  record Member(int number) implements RaftEndpoint, Serializable {
    @Override
    public Object getId() {
      return number;
    }
  }

  private final Front front;
  private final EventLoop loop = Sockets.loops("raft", 1).next();
  private int ledTerm;

  private MicroRaftNode(Front front) {
    this.front = front;
  }

  public static void main(String[] args) throws IOException {
    var front = new Front(args);
    var host = new MicroRaftNode(front);
    var transport = new MicroRaftTransport(front, host.loop);
    InstantSource fast = () -> Instant.ofEpochMilli(System.nanoTime() * SPEED / 1_000_000);
    Clock clock = fast.withZone(ZoneOffset.UTC);
    RaftNode node =
        RaftNode.newBuilder()
            .setGroupId(MicroRaftTransport.GROUP)
            .setLocalEndpoint(new Member(front.self))
            .setInitialGroupMembers(List.of(new Member(0), new Member(1), new Member(2)))
            .setConfig(
                RaftConfig.newBuilder()
                    .setLeaderHeartbeatPeriodSecs(1)
                    .setLeaderHeartbeatTimeoutSecs(Front.ELECTION_MILLIS * SPEED / 1000)
                    .setLeaderElectionTimeoutMillis(50 * SPEED)
                    .setCommitCountToTakeSnapshot(4000)
                    .setAppendEntriesRequestBatchSize(Integer.getInteger("entries", 64))
                    .build())
            .setClock(clock)
            .setExecutor(host)
            .setStateMachine(host)
            .setTransport(transport)
            .setStore(new MicroRaftStore(front.folder))
            .setRaftNodeReportListener(host::followRole)
            .build();
    transport.start(node);
    node.start().join();
    front.serve(node::replicate);
  }

  private void followRole(RaftNodeReport report) {
    int term = report.getRole() == RaftRole.LEADER ? report.getTerm().getTerm() : 0;
    if (term != ledTerm) {
      ledTerm = term;
      if (term == 0) {
        front.follow();
      } else {
        front.lead(term);
      }
    }
  }

  @Override
  public Object runOperation(long index, Object batch) {
    front.apply(ByteBuffer.wrap((byte[]) batch));
    return null;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept(front.snapshot());
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {
    front.install((Long) chunks.getFirst());
  }

  @Override
  public Object getNewTermOperation() {
    return new byte[0];
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void submit(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    loop.schedule(task, unit.toNanos(delay) / SPEED, TimeUnit.NANOSECONDS);
  }
}
