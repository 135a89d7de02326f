package gavel.load.worker;

import gavel.client.Answer;
import gavel.load.page.Page;
import gavel.load.page.Pages;
import gavel.load.plan.Lot;
import gavel.load.plan.PlannedBid;
import gavel.load.plan.PlannedBid.Mishap;
import gavel.load.plan.Target;
import gavel.load.plan.Workload;
import gavel.load.staff.Staff;
import gavel.load.trace.Request;
import gavel.load.trace.Request.Attempt;
import gavel.load.trace.Request.Purpose;
import gavel.load.trace.Trace;
import gavel.load.trace.Trace.Notice;
import gavel.load.trace.Trace.Placed;
import gavel.load.wire.Client;
import gavel.load.wire.Messages;
import gavel.load.wire.Network;
import gavel.load.wire.Reactor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** A worker's bidders. Each has two lines, to different gateways, and sends every bid when due. */
final class Bidders implements Crowd {
  private static final long EXPIRY_SWEEP_MICROS = 500_000;
  private static final int MOST_WATCHING = 4;
  private static final int REHEARSALS = 2_000;

  private final Workload workload;
  private final Reactor reactor;
  private final Network network;
  private final List<Placed> placed = new ArrayList<>();
  private final List<Sending> schedule = new ArrayList<>();
  private final Map<Integer, List<Line>> lines = new LinkedHashMap<>();
  private final List<Notice> notices = new ArrayList<>();
  private final Map<Integer, Sender> senders = new HashMap<>();
  private final Pages pages;
  private final List<Page> ownPages = new ArrayList<>();

  /** Requests that reuse a key, by the id of the bid whose answer they wait for. */
  private final Map<Integer, Sending> reuses = new HashMap<>();

  private final Silence silence = new Silence();
  private final boolean anySpeed;
  private final Copies copies;
  private final StreamCopies streamCopies;
  private final Retries retries;
  private long start;
  private int nextDue;
  private int ended;
  private final int near;
  private int dialled;
  private int joined;

  Bidders(Assignment assignment, Workload workload, Reactor reactor, Messages messages)
      throws IOException, InterruptedException {
    this.workload = workload;
    this.reactor = reactor;
    this.near = assignment.target().near();
    this.anySpeed = assignment.anySpeed();
    Trace.Share share = assignment.share();
    this.network =
        new Network(
            reactor,
            assignment.target().addresses(),
            messages,
            new SplittableRandom(~workload.plan().seed() + share.index()));
    this.pages = new Pages(network, assignment.target());
    if (assignment.steered()) {
      pages.followSteering();
    }
    this.copies =
        new Copies(
            network,
            this::ended,
            bidder -> Objects.requireNonNull(senders.get(bidder)),
            bid -> linesOf(bid).getLast());
    this.streamCopies = new StreamCopies(reactor);
    this.retries = new Retries(network, workload.plan().unboundedRetries(), this::send);
    workload.forEachBid(
        bid -> {
          if (bid.bidder() % share.count() == share.index()) {
            plan(bid);
          }
        });
    schedule.sort(Comparator.comparingLong(sending -> sending.request.due()));
    if (workload.bidsOnPages()) {
      openPages();
    } else {
      connectPrograms(assignment.target());
    }
  }

  private void openPages() {
    Map<Lot.Sale, List<Lot>> lots = new HashMap<>();
    for (Placed each : placed) {
      if (!senders.containsKey(each.bid().bidder())) {
        Lot.Sale sale = workload.lots().get(each.bid().lot()).sale();
        openPage(each.bid().bidder(), lots.computeIfAbsent(sale, workload::lotsOf));
      }
    }
    while (dialled < Math.min(Pages.JOINING_AT_ONCE, ownPages.size())) {
      ownPages.get(dialled++).connect();
    }
  }

  private void openPage(int bidder, List<Lot> lots) {
    Client.Listener listener =
        new Client.Listener() {
          @Override
          public void joined() {
            joined++;
            if (start == 0 || reactor.now() < start) {
              openLines(bidder);
            }
            if (dialled < ownPages.size()) {
              ownPages.get(dialled++).connect();
            }
          }

          @Override
          public void told(String standing, int lot, long version) {
            noticed(bidder, standing, lot, version);
          }
        };
    int home = network.random().nextInt(near);
    Page page = pages.add(Workload.bidderName(bidder), lots, home, 0, listener);
    ownPages.add(page);
    senders.put(bidder, new Sender.OnPage(page));
    openLines(bidder);
  }

  /** Called again once its page has joined, since that may have been steered elsewhere. */
  private void openLines(int bidder) {
    var sender = (Sender.OnPage) Objects.requireNonNull(senders.get(bidder));
    int own = sender.page().gateway();
    lines.put(
        bidder,
        List.of(
            new PageLine(sender.page(), copies, this::ended),
            new BrowserLine(network, sender.another(List.of(own)), sender, this::ended)));
    if (start != 0) {
      connectAhead(bidder);
    }
  }

  private void connectAhead(int bidder) {
    if (!workload.hasOnlyFirstBids() || !workload.bidsOnPages()) {
      Objects.requireNonNull(lines.get(bidder)).forEach(Line::connectAhead);
    }
  }

  private void connectPrograms(Target target) throws IOException, InterruptedException {
    List<Integer> bidders = placed.stream().map(each -> each.bid().bidder()).distinct().toList();
    try (Staff staff = new Staff(target)) {
      List<String> tokens = staff.tokens(bidders);
      for (int i = 0; i < bidders.size(); i++) {
        connect(bidders.get(i), tokens.get(i));
      }
    }
    // Has the code that writes a bid linked and compiled, without troubling the server.
    for (int i = 0; i < REHEARSALS && !schedule.isEmpty(); i++) {
      Sending sample = schedule.get(i % schedule.size());
      sample.message();
      sample.httpRequest("", "");
    }
  }

  private void plan(PlannedBid bid) {
    Placed record = new Placed(bid, new ArrayList<>(2));
    placed.add(record);
    plan(record, Purpose.FIRST, bid.due(), bid.mishap() == Mishap.LOST_REQUEST ? 1 : 0);
    if (bid.requests() > 1) {
      plan(record, bid.mishap() == Mishap.KEY_REUSE ? Purpose.REUSE : Purpose.COPY, bid.again(), 1);
    }
  }

  private void plan(Placed record, Purpose purpose, long due, int line) {
    Request request = new Request(purpose, due, new ArrayList<>(1));
    record.requests().add(request);
    schedule.add(new Sending(record, request, workload.lots().get(record.bid().lot()), line));
  }

  private void connect(int bidder, String token) {
    senders.put(bidder, new Sender.Program(network, token));
    // Drawn, since any rule by the bidder's number would fall in step with the split over workers.
    // But turns go round the gateways, so that none waits behind the answers to the one before.
    int gateways = network.gateways().size();
    int home = workload.takesTurns() ? bidder % gateways : network.random().nextInt(gateways);
    int spare = network.another(home);
    lines.put(
        bidder,
        List.of(
            line(bidder, home, token, workload.bidsOverHttp(bidder)),
            line(bidder, spare, token, workload.retriesOverHttp(bidder))));
  }

  private Line line(int bidder, int gateway, String token, boolean http) {
    return http
        ? new HttpLine(network, gateway, Objects.requireNonNull(senders.get(bidder)), this::ended)
        : new StreamLine(
            network,
            gateway,
            token,
            this::ended,
            notice -> noticed(bidder, notice.type(), notice.lot(), notice.version()));
  }

  private void noticed(int bidder, String standing, int lot, long version) {
    notices.add(new Notice(standing, bidder, lot, version, reactor.now() - start));
  }

  @Override
  public boolean connected() {
    return joined == ownPages.size()
        && lines.values().stream().flatMap(List::stream).allMatch(Line::ready);
  }

  @Override
  public void begin(long start) {
    this.start = start;
    pages.countFrom(start);
    ownPages.forEach(Page::begin);
    // A few on streams also watch, to check that no state older than a receipt follows it.
    int watching = 0;
    for (Placed each : placed) {
      Lot lot = workload.lots().get(each.bid().lot());
      if (watching < MOST_WATCHING && linesOf(each.bid()).getFirst() instanceof StreamLine line) {
        line.watchAll(List.of(lot));
        watching++;
      }
    }
    lines.keySet().forEach(this::connectAhead);
    sendDue();
    if (!anySpeed) {
      expire();
    }
  }

  private List<Line> linesOf(PlannedBid bid) {
    return Objects.requireNonNull(lines.get(bid.bidder()));
  }

  private void sendDue() {
    for (long now = reactor.now(); nextDue < schedule.size(); nextDue++) {
      Sending sending = schedule.get(nextDue);
      if (start + sending.request.due() > now) {
        reactor.at(start + sending.request.due(), this::sendDue);
        return;
      }
      send(sending);
    }
  }

  private void expire() {
    long now = reactor.now();
    reactor.afterInput(
        () -> {
          expire(silence.afterSweep(now, reactor.now()));
          reactor.at(now + EXPIRY_SWEEP_MICROS, this::expire);
        });
  }

  private void expire(long sentBefore) {
    lines.values().forEach(pair -> pair.forEach(line -> line.expire(sentBefore)));
    copies.expire(sentBefore);
  }

  private void send(Sending sending) {
    if (sending.isOver) {
      return;
    }
    if (sending.request.purpose() == Purpose.REUSE
        && !sending.placed.requests().getFirst().answered()) {
      // Sent any sooner, the other amount might be the one that is recorded.
      reuses.put(sending.bid().id(), sending);
      return;
    }
    if (sending.failures == 0 && senders.get(sending.bid().bidder()) instanceof Sender.OnPage on) {
      sending.holder = on.page();
      on.page().hold();
    }
    List<Line> pair = linesOf(sending.bid());
    if (!pair.get(sending.line).ready()) {
      sending.line ^= 1;
    }
    if (sending.failures > 0
        && pair.getFirst() instanceof PageLine stream
        && stream.carries(sending)) {
      sending.line = 1;
    }
    if (sending.line != 0) {
      watchForStream(sending);
    }
    sending.sentAt = reactor.now();
    sending.writtenAt = Long.MAX_VALUE;
    sending.inFlight++;
    if (pair.get(sending.line).ready()) {
      pair.get(sending.line).send(sending);
      copies.watch(sending);
    } else {
      ended(sending, -1, false, 0, Line.DISCONNECTED, "");
    }
  }

  private void watchForStream(Sending sending) {
    if (linesOf(sending.bid()).getFirst() instanceof PageLine stream) {
      streamCopies.watch(sending, stream);
    }
  }

  private void ended(
      Sending sending, int gateway, boolean http, int status, String code, String body) {
    Sending original = sending.original;
    Request request = sending.request;
    long now = reactor.now() - start;
    String outcome =
        request.answered() && code.equals(Line.DISCONNECTED) ? Attempt.OVERTAKEN : code;
    if (!request.answered() && senders.get(sending.bid().bidder()) instanceof Sender.OnPage on) {
      on.page().answered(sending.lot, status, code, body);
    }
    long written = Math.min(now, sending.writtenAt - start);
    request
        .attempts()
        .add(
            new Attempt(
                sending.sentAt - start,
                written,
                gateway,
                http,
                Math.max(written, reactor.readThrough() - start),
                now,
                status,
                outcome,
                body));
    sending.via = null;
    if (!reuses.isEmpty() && Answer.settles(status)) {
      Sending reuse = reuses.remove(sending.bid().id());
      if (reuse != null) {
        reactor.at(reactor.now(), () -> send(reuse));
      }
    }
    if (sending.isAside) {
      original.asides--;
    } else {
      original.inFlight--;
    }
    if (Answer.settles(status)) {
      retries.ended(original);
      original.release();
    }
    if (original.inFlight > 0 || original.isOver || (sending.isAside && !request.answered())) {
      return;
    }
    if (!request.answered()
        && (status == 0 || Answer.isTemporary(status))
        && (original.asides > 0 || !sending.placed.abandoned())) {
      original.line ^= 1;
      retries.failed(original);
      watchForStream(original);
    } else {
      retries.ended(original);
      original.release();
      original.isOver = true;
      ended++;
    }
  }

  @Override
  public boolean finished() {
    return ended == schedule.size();
  }

  @Override
  public List<Placed> bids() {
    // What is still in flight goes into the trace as an attempt with no answer.
    expire(Long.MAX_VALUE);
    return placed;
  }

  @Override
  public Trace.Reads reads() {
    return pages.reads();
  }

  @Override
  public List<Notice> notices() {
    return notices;
  }
}
