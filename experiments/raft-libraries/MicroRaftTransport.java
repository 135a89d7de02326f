import gavel.transport.Sockets;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Appends and their answers are encoded by hand, and the rare messages by Java serialization. */
final class MicroRaftTransport implements Transport {
  static final String GROUP = "bench";

  private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  private static final int APPEND = 0;
  private static final int APPENDED = 1;
  private static final int OTHER = 2;

  private final Front front;
  private final EventLoop loop;
  private final Channel[] channels = new Channel[Front.NODES];

  MicroRaftTransport(Front front, EventLoop loop) {
    this.front = front;
    this.loop = loop;
  }

  void start(RaftNode node) {
    new ServerBootstrap()
        .group(loop)
        .channelFactory(Sockets.servers(loop))
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel.pipeline().addLast(new LengthFieldBasedFrameDecoder(64 << 20, 0, 4, 0, 4));
                channel.pipeline().addLast(new Receiver(node));
              }
            })
        .bind("127.0.0.1", front.raftPort(front.self))
        .syncUninterruptibly();
    loop.scheduleWithFixedDelay(this::dialMissing, 0, 500, TimeUnit.MILLISECONDS);
  }

  private void dialMissing() {
    for (int node = 0; node < Front.NODES; node++) {
      if (node != front.self && (channels[node] == null || !channels[node].isOpen())) {
        channels[node] =
            new Bootstrap()
                .group(loop)
                .channelFactory(Sockets.clients(loop))
                .option(ChannelOption.TCP_NODELAY, true)
                .option(
                    ChannelOption.WRITE_BUFFER_WATER_MARK,
                    new WriteBufferWaterMark(8 << 20, 16 << 20))
                .handler(new ChannelInboundHandlerAdapter())
                .connect("127.0.0.1", front.raftPort(node))
                .channel();
      }
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint target) {
    Channel channel = channels[(int) target.getId()];
    return channel != null && channel.isActive() && channel.isWritable();
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (isReachable(target)) {
      Channel channel = channels[(int) target.getId()];
      ByteBuf out = channel.alloc().ioBuffer(size(message)).writeInt(0);
      encode(message, out);
      channel.writeAndFlush(out.setInt(0, out.readableBytes() - 4));
    }
  }

  private static int size(RaftMessage message) {
    int size = 64;
    if (message instanceof AppendEntriesRequest append) {
      for (LogEntry entry : append.getLogEntries()) {
        size += 16 + ((byte[]) entry.getOperation()).length;
      }
    }
    return size;
  }

  private void encode(RaftMessage message, ByteBuf out) {
    out.writeByte(front.self).writeInt(message.getTerm());
    switch (message) {
      case AppendEntriesRequest append -> {
        out.writeByte(APPEND).writeInt(append.getPreviousLogTerm());
        out.writeLong(append.getPreviousLogIndex()).writeLong(append.getCommitIndex());
        out.writeLong(append.getQuerySequenceNumber());
        out.writeLong(append.getFlowControlSequenceNumber());
        for (LogEntry entry : append.getLogEntries()) {
          byte[] batch = (byte[]) entry.getOperation();
          out.writeInt(batch.length).writeBytes(batch);
          out.writeLong(entry.getIndex()).writeInt(entry.getTerm());
        }
      }
      case AppendEntriesSuccessResponse answer -> {
        out.writeByte(APPENDED).writeLong(answer.getLastLogIndex());
        out.writeLong(answer.getQuerySequenceNumber());
        out.writeLong(answer.getFlowControlSequenceNumber());
      }
      default -> {
        try (var objects = new ObjectOutputStream(new ByteBufOutputStream(out.writeByte(OTHER)))) {
          objects.writeObject(message);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private static RaftMessage decode(ByteBuf in) throws IOException, ClassNotFoundException {
    var sender = new MicroRaftNode.Member(in.readByte());
    int term = in.readInt();
    return switch (in.readByte()) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm(in.readInt())
              .setPreviousLogIndex(in.readLong())
              .setCommitIndex(in.readLong())
              .setQuerySequenceNumber(in.readLong())
              .setFlowControlSequenceNumber(in.readLong())
              .setLogEntries(entries(in))
              .build();
      case APPENDED ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(GROUP)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(in.readLong())
              .setQuerySequenceNumber(in.readLong())
              .setFlowControlSequenceNumber(in.readLong())
              .build();
      default -> (RaftMessage) new ObjectInputStream(new ByteBufInputStream(in)).readObject();
    };
  }

  private static List<LogEntry> entries(ByteBuf in) {
    List<LogEntry> entries = new ArrayList<>();
    while (in.isReadable()) {
      byte[] batch = new byte[in.readInt()];
      in.readBytes(batch);
      var entry = MODELS.createLogEntryBuilder().setOperation(batch);
      entries.add(entry.setIndex(in.readLong()).setTerm(in.readInt()).build());
    }
    return entries;
  }

  private static final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
    private final RaftNode node;

    Receiver(RaftNode node) {
      this.node = node;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws Exception {
      node.handle(decode(frame));
    }
  }
}
