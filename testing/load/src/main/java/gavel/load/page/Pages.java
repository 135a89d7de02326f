package gavel.load.page;

import gavel.client.Answer;
import gavel.client.Json;
import gavel.load.plan.Lot;
import gavel.load.plan.Target;
import gavel.load.trace.Trace.Reads;
import gavel.load.trace.Trace.Streams;
import gavel.load.wire.Client;
import gavel.load.wire.HttpPool;
import gavel.load.wire.Messages.Message;
import gavel.load.wire.Network;
import gavel.load.wire.Say;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A worker's pages, and what they share. Each is woken ten times a second, as a real one is. */
public final class Pages {
  /** Few enough that joining never keeps a page waiting so long that it dials again. */
  public static final int JOINING_AT_ONCE = 50;

  private static final long CHECK_MICROS = 100_000;
  private static final int SLICES = 50;

  final Network network;
  final Target target;
  final HttpPool http;

  /** The gateways, and then the broadcasters. */
  final List<InetSocketAddress> streamServers;

  final LineUps lineUps;
  private final List<Page> pages = new ArrayList<>();
  private long start = Long.MAX_VALUE;
  private JsonNode lastSame = MissingNode.getInstance();
  private long lastSameLots;
  private JsonNode lastClocks = MissingNode.getInstance();
  private List<MovedClock> lastMoved = List.of();
  private boolean steered;
  private boolean onlyListed;
  private int dialled;
  private int dialledGateways;
  private int opened;
  private int refused;
  private int reads;
  private int failedReads;

  public Pages(Network network, Target target) {
    this.network = network;
    this.target = target;
    lineUps =
        new LineUps(
            target.gateways().subList(0, network.gateways().size()),
            target.broadcasters(),
            network.random());
    streamServers =
        Stream.concat(
                network.gateways().stream(), target.addressesOf(target.broadcasters()).stream())
            .toList();
    http = new HttpPool(network);
  }

  /** A page whose timers are at a random point in their cycles, as those of a crowd are. */
  public Page add(String bidder, List<Lot> lots, int home, int buffer, Client.Listener listener) {
    long age = network.random().nextLong(Account.POLL_MICROS);
    return add(new Page.Visit(bidder, lots, home, buffer, age), listener);
  }

  public Page add(Page.Visit visit, Client.Listener listener) {
    if (pages.isEmpty()) {
      check(0, network.reactor().now());
    }
    pages.add(new JoiningPage(this, visit, listener));
    return pages.getLast();
  }

  /** Gives a page a number for its route to each stream server, and returns the first. */
  int takeRoutes() {
    return pages.size() * streamServers.size();
  }

  /** Has pages that are loaded from now on ask which gateways to use. */
  public void followSteering() {
    steered = true;
  }

  /** Has steered pages that are told of no broadcaster use gateways, as real ones do. */
  public void useOnlyListedBroadcasters() {
    onlyListed = true;
  }

  /** The order in which a page tries the gateways unless it is steered. */
  List<Integer> lineUp(int home) {
    return lineUps.unsteered(home, true);
  }

  void steer(Page.Visit visit, Browser browser, Runnable then) {
    if (steered) {
      askForList(visit, browser, visit.home(), 1, then);
    } else {
      browser.useBroadcasters(lineUps.broadcasters(MissingNode.getInstance()));
      then.run();
    }
  }

  /** A page cannot start without a list, so one that gets none is loaded again elsewhere. */
  private void askForList(
      Page.Visit visit, Browser browser, int gateway, int attempt, Runnable then) {
    http.sendInTurn(
        gateway,
        browser.get(gateway, "/v1/gateways?sale=" + visit.sale().id()),
        (status, body) -> {
          if (status != 200) {
            Runnable again =
                () -> askForList(visit, browser, network.another(gateway), attempt + 1, then);
            network.reactor().at(network.backoff(attempt), again);
            return;
          }
          JsonNode listed = Json.MAPPER.readTree(body);
          browser.steer(lineUps.steered(visit.home(), listed));
          if (listed.has("broadcasters") || !onlyListed) {
            browser.useBroadcasters(lineUps.broadcasters(listed));
          }
          then.run();
        });
  }

  private void check(int slice, long due) {
    long now = network.reactor().now();
    for (int i = slice; i < pages.size(); i += SLICES) {
      pages.get(i).check(now);
    }
    long next = due + CHECK_MICROS / SLICES;
    network.reactor().at(next, () -> check((slice + 1) % SLICES, next));
  }

  /** Gets the token that an auction house would have put in the visitor's sign-in link. */
  void issueToken(String bidder, int gateway, Consumer<String> then) {
    issueToken(bidder, gateway, 1, then);
  }

  private void issueToken(String bidder, int gateway, int attempt, Consumer<String> then) {
    String host = network.gateways().get(gateway).getHostString();
    http.send(
        gateway,
        Say.httpToken(host, target.staffToken(), bidder),
        (status, body) -> {
          if (status / 100 == 2) {
            then.accept(Json.MAPPER.readTree(body).required("token").asString());
          } else if (status == 0 || Answer.isTemporary(status)) {
            Runnable again = () -> issueToken(bidder, network.another(gateway), attempt + 1, then);
            network.reactor().at(network.backoff(attempt), again);
          } else {
            throw new IllegalStateException("POST /v1/tokens got " + status + " " + body);
          }
        });
  }

  /** The lots that a {@code same} message names. Most pages get the very same one. */
  long lotsOf(Message same) {
    if (!same.json().equals(lastSame)) {
      lastSame = same.json();
      lastSameLots = 0;
      lastSame.path("lots").forEach(lot -> lastSameLots |= Board.bit(lot.asInt(Board.CURRENT)));
    }
    return lastSameLots;
  }

  /** Likewise for a {@code clocks} message. */
  List<MovedClock> clocksOf(Message clocks) {
    if (!clocks.json().equals(lastClocks)) {
      lastClocks = clocks.json();
      lastMoved = MovedClock.allOf(lastClocks);
    }
    return lastMoved;
  }

  /** Reads and dials are counted from this time on. */
  public void countFrom(long start) {
    this.start = start;
  }

  void countRead(boolean failed) {
    if (network.reactor().now() >= start) {
      reads++;
      failedReads += failed ? 1 : 0;
    }
  }

  void countDial(int server) {
    if (network.reactor().now() >= start) {
      dialled++;
      dialledGateways += server < network.gateways().size() ? 1 : 0;
    }
  }

  void countOpening() {
    opened += network.reactor().now() >= start ? 1 : 0;
  }

  void countRefusal() {
    refused += network.reactor().now() >= start ? 1 : 0;
  }

  public Streams streams() {
    return new Streams(dialled, dialledGateways, opened, refused);
  }

  public Reads reads() {
    return new Reads(reads, failedReads);
  }
}
