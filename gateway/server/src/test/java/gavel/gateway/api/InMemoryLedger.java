package gavel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import gavel.auction.AuctionMachine;
import gavel.auction.OwnerCommands;
import gavel.auction.house.HouseDesk;
import gavel.directory.DirectoryMachine;
import gavel.directory.HouseEdit;
import gavel.gateway.auth.Role;
import gavel.gateway.json.Bids;
import gavel.ports.Link;
import gavel.ports.Loop;
import gavel.ports.MemoryStore;
import gavel.ports.Network;
import gavel.ports.Release;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.Change;
import gavel.protocol.directory.Control;
import gavel.protocol.directory.Fact;
import gavel.protocol.directory.Facts;
import gavel.protocol.directory.HouseHome;
import gavel.protocol.directory.ListSales;
import gavel.protocol.directory.Pull;
import gavel.protocol.directory.Revocation;
import gavel.protocol.directory.SalePlacement;
import gavel.protocol.house.HouseChange;
import gavel.protocol.house.HouseCommand;
import gavel.protocol.house.ReadHouse;
import gavel.protocol.wire.GatewayHeartbeat;
import gavel.protocol.wire.Locate;
import gavel.protocol.wire.Located;
import gavel.protocol.wire.Message;
import gavel.protocol.wire.Node;
import gavel.protocol.wire.Reply;
import gavel.protocol.wire.Request;
import gavel.protocol.wire.Watermark;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** One ledger node with the real auction rules, and the loop that a test drives it on. */
final class InMemoryLedger implements Loop, Network {
  static final Instant START = Instant.parse("2030-01-01T12:00:00Z");
  static final Node NODE = Node.newBuilder().setName("ledger-1").setAddress("memory:1").build();

  /** Whether it still takes requests but answers none. */
  boolean mute;

  /** Whether only the directory still answers. */
  boolean shardMute;

  /** How long each answer takes. */
  long delayMillis;

  /** Whether it turns every request away as overloaded. */
  boolean isRefusing;

  /** Whether it has vanished. */
  boolean gone;

  /** Whether its timers are held up, so that nothing closes and no import is installed. */
  boolean stalled;

  /** Answers queries and the directory's questions as a release that does not know them. */
  boolean isOld;

  /** The newest format that its links say it knows. */
  int releaseFormat = Release.FORMAT;

  /** The houses for which the directory lists each sale. */
  final Map<String, Set<String>> housesOfSale = new LinkedHashMap<>();

  /** Runs after each command is applied, and before it is answered. */
  Runnable afterCommand = () -> {};

  /** Whether it treats each list as one that the archive must have, and lacks. */
  boolean archiveIsDown;

  boolean wantsWatermarks;

  int distanceMillis;

  /** What its heartbeats state. It takes no flat bids, so set this only after the last bid. */
  int format;

  Request lastCommand = Request.getDefaultInstance();

  /** The last that a lane sent. */
  Watermark watermark = Watermark.getDefaultInstance();

  int queries;

  private HouseHome home = HouseHome.getDefaultInstance();

  boolean hasArchive;

  final Map<String, String> salts = new HashMap<>();

  private record Task(long due, long order, Runnable work) {}

  private final MemoryStore store = new MemoryStore();
  private final AuctionMachine machine = new AuctionMachine(store, AuctionMachine.Listener.NONE);
  private final DirectoryMachine directory = new DirectoryMachine(new MemoryStore());
  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::due).thenComparingLong(Task::order));
  private long now;
  private long order;

  boolean directoryIsFull;

  /** Those under which the directory has recorded something. */
  private final Set<String> keys = new HashSet<>();

  InMemoryLedger() {
    machine.apply(1, 0, List.of(OwnerCommands.upgrade()));
    every(200, this::closeDue);
    every(50, this::copyHouses);
  }

  /** Erasures take steps of a few rows, so that they stop and go on in every place. */
  private void copyHouses() {
    if (stalled) {
      return;
    }
    for (String house : directory.houses().revisions().keySet()) {
      long copied = machine.houses().of(house).getRevision();
      var copy =
          HouseCommand.Copy.newBuilder().addAllChanges(directory.houses().since(house, copied, 9));
      log(HouseCommand.newBuilder().setCopy(copy));
    }
    if (machine.houses().isErasing()) {
      log(HouseCommand.newBuilder().setEraseStep(3));
    }
  }

  private void log(HouseCommand.Builder command) {
    machine.apply(1, wallMillis(), List.of(HouseDesk.command(command)));
  }

  /** Has the shard note a restore, which loses nothing here. */
  void recover() {
    log(HouseCommand.newBuilder().setRestoredAt(wallMillis()));
  }

  /** Every row of the shard, as text. */
  String stored() {
    var rows = new StringBuilder();
    store.scan(
        new byte[0],
        new byte[] {-1},
        (_, value) -> {
          rows.append(new String(value, UTF_8));
          return true;
        });
    return rows.toString();
  }

  private void closeDue() {
    if (stalled) {
      return;
    }
    do {
      machine.apply(1, wallMillis(), List.of(OwnerCommands.closeDue(1_000)));
    } while (machine.nextDeadline() <= wallMillis());
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public long wallMillis() {
    return START.toEpochMilli() + millis();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(now + delayNanos, order++, task));
  }

  void runUntil(BooleanSupplier done) {
    long deadline = millis() + 600_000;
    while (!done.getAsBoolean()) {
      if (millis() > deadline) {
        throw new AssertionError("nothing came of ten simulated minutes");
      }
      Task task = tasks.remove();
      now = task.due();
      task.work().run();
    }
  }

  /** Lets time pass. Lots close as they fall due. */
  void pass(long millis) {
    long end = millis() + millis;
    runUntil(() -> millis() >= end);
  }

  @Override
  public Link dial(String address, Link.Listener listener) {
    var link = new MemoryLink(listener);
    execute(() -> listener.opened(link));
    execute(link::heartbeat);
    every(200, link::heartbeat);
    return link;
  }

  private Message.Builder answer(Message message) {
    Message.Builder answer = Message.newBuilder();
    return switch (message.getBodyCase()) {
      case LOCATE -> answer.setLocated(locate(message.getLocate()));
      case REQUEST ->
          answer.setReply(
              Reply.newBuilder()
                  .setId(message.getRequest().getId())
                  .setFencingToken(1)
                  .setStatus(isRefusing ? Reply.Status.OVERLOADED : Reply.Status.OK)
                  .setResult(isRefusing ? ByteString.EMPTY : result(message.getRequest())));
      case CONTROL ->
          answer.setControl(isOld ? refusal(message.getControl()) : control(message.getControl()));
      default -> answer;
    };
  }

  private static Control.Builder refusal(Control asked) {
    var refused = Answer.newBuilder().setStatus(Answer.Status.REFUSED);
    return Control.newBuilder().setId(asked.getId()).setAnswer(refused);
  }

  private Located.Builder locate(Locate locate) {
    if (locate.getHomeList().contains("mars")) {
      return Located.newBuilder()
          .setId(locate.getId())
          .setStatus(Located.Status.UNAVAILABLE)
          .setRefusal("no_place_at_home");
    }
    if (locate.getPlace()) {
      salts.putIfAbsent(locate.getHouse(), locate.getSalt());
      housesOfSale.computeIfAbsent(locate.getSale(), _ -> new HashSet<>()).add(locate.getHouse());
    }
    Located.Builder located = Located.newBuilder().setId(locate.getId());
    return housesOfSale.containsKey(locate.getSale())
        ? located.setShard(1).addReplicas(NODE)
        : located.setStatus(Located.Status.NO_SUCH_SALE);
  }

  private ByteString result(Request request) {
    return switch (request.getBodyCase()) {
      case COMMAND -> {
        lastCommand = request;
        ByteString result =
            machine.apply(1, wallMillis(), List.of(request.getCommand())).getFirst();
        afterCommand.run();
        yield archiveIsDown && Bids.result(result).hasImported()
            ? AuctionMachine.UNARCHIVED
            : result;
      }
      case BIDS -> throw new AssertionError("its heartbeats name no format that has flat bids");
      case QUERIES -> throw new AssertionError("only a broadcaster sends batches");
      case QUERY -> {
        queries++;
        yield machine.query(request.getQuery());
      }
      case WATCH, BODY_NOT_SET ->
          Objects.requireNonNullElse(
              machine.view(request.getWatch().getSale(), request.getWatch().getLot()),
              ByteString.EMPTY);
    };
  }

  private Control.Builder control(Control control) {
    Answer.Builder answer = Answer.newBuilder();
    if (control.getAsk().hasListSales()) {
      answer.setSales(sales(control.getAsk().getListSales()));
    } else if (control.getAsk().hasListRevocations()) {
      answer.setFacts(revocationsSince(control.getAsk().getListRevocations().getSince()));
    } else if (control.getAsk().getSteer().getSale().equals("steered")) {
      answer.getTargetsBuilder().addTargetsBuilder().setUrl("https://home.example").setWeight(7);
    } else if (control.getAsk().getOnlyRetry() && !keys.contains(keyOf(control.getAsk()))) {
      answer.setStatus(Answer.Status.REFUSED).setDetail("new_key");
    } else if (directoryIsFull && !keyOf(control.getAsk()).isEmpty()) {
      answer.setStatus(Answer.Status.REFUSED).setDetail("too_large");
    } else if (control.getAsk().hasChangeHouse()) {
      HouseChange asked = control.getAsk().getChangeHouse();
      var change = Change.newBuilder().setChangeHouse(asked).build();
      directory.apply(1, wallMillis(), List.of(change.toByteString()));
      addShard(
          answer.mergeFrom(new HouseEdit(directory.houses(), asked).answer()), asked.getHouse());
    } else if (control.getAsk().hasSetHome()) {
      home = control.getAsk().getSetHome();
      answer.setHome(home);
    } else if (control.getAsk().hasReadHome()) {
      answer.setHome(home);
    } else if (control.getAsk().hasReadHouse()) {
      ReadHouse read = control.getAsk().getReadHouse();
      addShard(
          answer.setHouse(
              directory.houses().read(read).toBuilder()
                  .setHasArchive(hasArchive)
                  .setSalt(salts.getOrDefault(read.getHouse(), ""))),
          read.getHouse());
    } else if (control.getAsk().hasRevoke()) {
      answer.setRevocation(revoke(control.getAsk().getRevoke()));
    } else {
      answer.getClusterBuilder().addNodesBuilder().getNodeBuilder().setName(NODE.getName());
      answer
          .getClusterBuilder()
          .addShardsBuilder()
          .setOwner(NODE.getName())
          .setOpenLots(7)
          .getRecordBuilder()
          .setSoleHouse("h");
    }
    if (answer.getStatus() == Answer.Status.OK) {
      keys.add(keyOf(control.getAsk()));
    }
    return Control.newBuilder().setId(control.getId()).setAnswer(answer);
  }

  private static String keyOf(Ask ask) {
    return ask.hasRevoke() ? ask.getRevoke().getKey() : ask.getChangeHouse().getKey();
  }

  private void addShard(Answer.Builder answer, String house) {
    housesOfSale.entrySet().stream()
        .filter(sale -> answer.hasHouse() && sale.getValue().contains(house))
        .limit(1)
        .forEach(
            sale -> answer.getHouseBuilder().addShardsBuilder().setShard(1).setSale(sale.getKey()));
  }

  private Revocation revoke(Revocation asked) {
    var change = Change.newBuilder().setRevoke(asked).build();
    directory.apply(1, wallMillis(), List.of(change.toByteString()));
    return revocationsSince(0).getFactsList().stream()
        .map(Fact::getRevocation)
        .filter(recorded -> recorded.getKey().equals(asked.getKey()))
        .findFirst()
        .orElseThrow();
  }

  private Facts revocationsSince(long revision) {
    try {
      var pull = Pull.newBuilder().setSince(revision).build();
      return Facts.parseFrom(directory.query(pull.toByteString()));
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  /** As in the directory, a cursor counts the sales of all houses. */
  private Answer.Sales.Builder sales(ListSales list) {
    var page = Answer.Sales.newBuilder().setNarrowed(true);
    List<String> houses = housesOfSale.values().stream().flatMap(Set::stream).distinct().toList();
    page.setSoleHouse(houses.size() == 1 ? houses.getFirst() : "");
    List<String> ids = List.copyOf(housesOfSale.keySet());
    int step = list.getNewestFirst() ? -1 : 1;
    int after = list.getAfter() == 0 && step < 0 ? ids.size() + 1 : (int) list.getAfter();
    for (int place = after + step; place >= 1 && place <= ids.size(); place += step) {
      String id = ids.get(place - 1);
      if (housesOfSale.getOrDefault(id, Set.of()).contains(list.getHouse())) {
        if (list.getLimit() > 0 && page.getSalesCount() == list.getLimit()) {
          return page.setNext(place - step);
        }
        page.addSales(SalePlacement.newBuilder().setSale(id).setPosition(place));
      }
    }
    return page;
  }

  private final class MemoryLink implements Link {
    private final Listener listener;
    private boolean closed;

    MemoryLink(Listener listener) {
      this.listener = listener;
    }

    @Override
    public int peerFormat() {
      return releaseFormat;
    }

    void heartbeat() {
      var owned =
          GatewayHeartbeat.Owned.newBuilder()
              .setShard(1)
              .setFencingToken(1)
              .setFormat(format)
              .setTime(wallMillis())
              .addReplicas(NODE);
      var beat =
          GatewayHeartbeat.newBuilder()
              .setNode(NODE.getName())
              .setTime(wallMillis())
              .setDistanceMs(distanceMillis)
              .addOwned(owned);
      deliver(Message.newBuilder().setHeartbeat(wantsWatermarks ? beat.setClock(millis()) : beat));
    }

    private void deliver(Message.Builder message) {
      if (!gone && !closed) {
        listener.received(this, message.build());
      }
    }

    @Override
    public void send(Message message) {
      watermark = message.hasWatermark() ? message.getWatermark() : watermark;
      if (!gone) {
        Message.Builder answer = answer(message);
        if (!mute && (!shardMute || message.hasControl())) {
          schedule(delayMillis * 1_000_000, () -> deliver(answer));
        }
      }
    }

    @Override
    public String peer() {
      return NODE.getName();
    }

    @Override
    public Role peerRole() {
      return Role.LEDGER;
    }

    @Override
    public String peerAddress() {
      return NODE.getAddress();
    }

    @Override
    public void flush() {}

    @Override
    public boolean isWritable() {
      return !closed;
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        execute(() -> listener.closed(this));
      }
    }
  }
}
