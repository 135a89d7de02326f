import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.log.RocksDBSegmentLogStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** SOFAJRaft with its own RPC and log store. It is spared snapshots and trimming. */
public final class JRaftNode extends StateMachineAdapter {
  private final Front front;

  private JRaftNode(Front front) {
    this.front = front;
  }

  public static void main(String[] args) throws IOException {
    var front = new Front(args);
    var peers =
        IntStream.range(0, Front.NODES)
            .mapToObj(node -> new PeerId("127.0.0.1", front.raftPort(node)))
            .toList();
    var options = new NodeOptions();
    options.setInitialConf(new Configuration(peers));
    options.setFsm(new JRaftNode(front));
    options.setLogUri(front.folder.resolve("log").toString());
    options.setRaftMetaUri(front.folder.resolve("meta").toString());
    options.setElectionTimeoutMs(Front.ELECTION_MILLIS);
    options.setDisableCli(true);
    RaftOptions raft = options.getRaftOptions();
    // By default it does not sync votes, and adds up to a second to each election timeout.
    raft.setSyncMeta(true);
    raft.setMaxElectionDelayMs(50);
    raft.setOpenStatistics(false);
    raft.setMaxAppendBufferSize(4 << 20);
    raft.setMaxBodySize(Integer.getInteger("body", 512 << 10));
    raft.setReplicatorPipeline(!Boolean.getBoolean("stopAndWait"));
    if (Boolean.getBoolean("segments")) {
      options.setServiceFactory(
          new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String uri, RaftOptions settings) {
              return new RocksDBSegmentLogStorage(uri, settings);
            }
          });
    }
    Node node = new RaftGroupService("bench", peers.get(front.self), options).start();
    front.serve(batch -> node.apply(new Task(ByteBuffer.wrap(batch), (Closure) null)));
  }

  @Override
  public void onApply(Iterator entries) {
    while (entries.hasNext()) {
      front.apply(entries.next());
    }
  }

  @Override
  public void onLeaderStart(long term) {
    front.lead(term);
  }

  @Override
  public void onLeaderStop(Status status) {
    front.follow();
  }
}
