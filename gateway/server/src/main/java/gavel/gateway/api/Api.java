package gavel.gateway.api;

import gavel.gateway.admission.BidRates;
import gavel.gateway.admission.ClientMemory;
import gavel.gateway.admission.Workers;
import gavel.gateway.auth.Caller;
import gavel.gateway.auth.KeyWait;
import gavel.gateway.auth.KeyWaitRoom;
import gavel.gateway.auth.Role;
import gavel.gateway.auth.Tokens;
import gavel.gateway.bids.BidEntry;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.json.Problem;
import gavel.gateway.json.RenderedAnswer;
import gavel.gateway.photographs.PhotographStore;
import gavel.gateway.signin.SignIns;
import gavel.ports.Loop;
import gavel.routing.Intake;
import gavel.routing.Router;
import gavel.routing.Steering;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway's HTTP interface. One instance serves every lane. */
public final class Api implements AutoCloseable {
  /** Marks an answer after which a bidder should use another gateway. */
  public static final String RECONNECT = "reconnect";

  /** A house's. They mostly wait for its provider or its mail server. */
  private static final int SIGN_IN_THREADS = 32;

  /** They mostly wait for the store of photographs. */
  private static final int STORE_THREADS = 24;

  private static final int STORE_THREADS_OF_A_PARTY = 16;

  /** One sender's share holds a browser's bid from each of a full gateway's connections. */
  static final int KEY_WAIT_BYTES = 160 << 20;

  private final GatewayConfig config;
  private final Tokens tokens;
  private final BidRates bidRates;
  private final CallMemory memory;
  private final SaveTurns saveTurns = new SaveTurns();

  /** For bids that wait for an identity provider's keys, which anyone can forge. */
  private final KeyWaitRoom keyWaitRoom = new KeyWaitRoom(KEY_WAIT_BYTES);

  /** Only {@link Workers} use these, and they limit how many there are. */
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("api-worker-", 1).daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** Runs whatever would hold up a lane: long pages and exports. */
  private final Workers workers = new Workers(threads, 2, 2);

  /** Reads lists and spreadsheets, each of which may take many seconds. */
  private final Workers fileReaders = new Workers(threads, 3, 2);

  private final SignIns signIns;
  private final PhotographStore photographs;

  public Api(GatewayConfig config, Tokens tokens, BidRates bidRates, ClientMemory clientMemory) {
    memory = new CallMemory(config.limits().clientBytes(), clientMemory);
    this.bidRates = bidRates;
    this.config = config;
    this.tokens = tokens;
    signIns =
        new SignIns(
            config.signIns(),
            _ -> new Workers(threads, SIGN_IN_THREADS, SIGN_IN_THREADS),
            System::nanoTime);
    photographs = new PhotographStore(config.photographs(), storeWorkers(), storeWorkers());
  }

  private Workers storeWorkers() {
    return new Workers(threads, STORE_THREADS, STORE_THREADS_OF_A_PARTY);
  }

  public static FullHttpResponse response(Problem problem) {
    return new ProblemResponse(problem, Responses.of(RenderedAnswer.of(problem)));
  }

  /** Whether a request is addressed as a bid, whoever sent it. */
  public static boolean isBid(HttpRequest head) {
    return isRouted(head, "/{lot}/bids");
  }

  /** Whether a request is for a page or one of its files. */
  public static boolean isForAPage(HttpRequest head) {
    return head.method().equals(HttpMethod.GET)
        && isRouted(head, route -> !route.path().startsWith("/v1/"));
  }

  /** Whether it is a bid, or staff's command, list or file that no lot may close without. */
  static boolean isDated(HttpRequest head) {
    return isBid(head) || isRouted(head, route -> route.isDated() || route.hasRowsThatRaceEnds());
  }

  /** For a request that {@link #isDated}, before its token is checked. */
  static String saleOfBid(HttpRequest head) {
    Target target = Target.parse(head.uri());
    return target.segments().get(Routes.find(head.method(), target).segments().indexOf("{sale}"));
  }

  private static boolean isRegistration(HttpRequest head) {
    return head.method().equals(HttpMethod.PUT) && isRouted(head, "/my/registration");
  }

  private static boolean isRouted(HttpRequest head, String pathEnd) {
    return isRouted(head, route -> route.path().endsWith(pathEnd));
  }

  private static boolean isRouted(HttpRequest head, Predicate<Route> to) {
    try {
      return to.test(Routes.find(head.method(), Target.parse(head.uri())));
    } catch (Problem _) {
      return false;
    }
  }

  public Lane lane(Router router, Loop loop) {
    return new Lane(
        config,
        tokens,
        bidRates,
        new BidEntry(router, tokens, bidRates),
        workers,
        fileReaders,
        memory,
        saveTurns,
        new CommonReads(loop),
        signIns,
        photographs,
        new KeyWait(loop, router, tokens, keyWaitRoom),
        router,
        new Steering(loop, router, config.cell(), config.region(), config.lanes()),
        loop);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** The interface as one lane sees it. Used only on that lane's loop. */
  public record Lane(
      GatewayConfig config,
      Tokens tokens,
      BidRates bidRates,
      BidEntry bids,
      Workers workers,
      Workers fileReaders,
      CallMemory memory,
      SaveTurns saveTurns,
      CommonReads commonReads,
      SignIns signIns,
      PhotographStore photographs,
      KeyWait keyWait,
      Router router,
      Steering steering,
      Loop loop) {
    /**
     * Refuses a body that has reached this size. Only staff may send a large one, and that is
     * checked before it is read.
     */
    public void requireFit(HttpRequest head, long bytes) {
      if (bytes > Route.SMALL_BODY) {
        int most = Routes.find(head.method(), Target.parse(head.uri())).maxBody();
        if (bytes > most) {
          throw Problem.tooLarge("the body is over this request's " + most + " bytes");
        }
        // Such a file waits for the clock once it has been read, and until then counts as public.
        if (!tokens.isClockInDoubt() || !isDated(head)) {
          var _ = new Request(head, new byte[0], tokens);
        }
      }
    }

    /** The house, if a request bears a good token of a member of its staff. */
    public @Nullable String houseOfStaff(HttpRequest head) {
      Caller caller = goodCaller(head);
      return caller != null && caller.role().isStaff() ? caller.house() : null;
    }

    public boolean isBidder(HttpRequest head) {
      return hasToken(head, Role.BIDDER::equals);
    }

    /** Whether it is a bid or a registration that would be routed at once, as one command. */
    public boolean isBiddersCommand(HttpRequest head) {
      return isBid(head)
          ? hasToken(head, role -> !role.isStaff())
          : isRegistration(head) && isBidder(head);
    }

    /** Whether a later bid's answer may depend on this write, as it cannot on a viewer's. */
    public boolean mayAffectABid(HttpRequest write) {
      try {
        Caller caller = verify(write);
        return caller != null && (caller.role().includes(Role.CLERK) || isBiddersCommand(write));
      } catch (Problem problem) {
        return KeyWait.helps(problem);
      }
    }

    /** Whether the write is another house's, or is confined to another sale than the command's. */
    public boolean isForeignTo(HttpRequest write, HttpRequest command) {
      try {
        Caller by = verify(write);
        var request = new Request(command, new byte[0], tokens);
        if (by != null && !sharesSale(by, request)) {
          return true;
        }
        return isBiddersCommand(write)
            && !new Request(write, new byte[0], tokens).sale().equals(request.sale());
      } catch (Problem _) {
        return false;
      }
    }

    /**
     * Protects a request that must wait its turn on a connection, if it {@link Api#isDated} and a
     * clerk sent one of these.
     *
     * @param writes the request itself, and the writes that it waits for
     */
    public Intake.@Nullable Hold holdIfBid(HttpRequest head, Collection<HttpRequest> writes) {
      try {
        return isDated(head)
            ? StaffHold.behind(this, saleOfBid(head), () -> clerkOf(head, writes))
            : null;
      } catch (Problem _) {
        return null;
      }
    }

    /**
     * Call on telling a request whose token has not been found good to try again. Returns whether
     * an end may wait for that retry.
     */
    public boolean turnedAwayUnchecked(HttpRequest head) {
      String token = Tokens.bearer(head.headers().get(HttpHeaderNames.AUTHORIZATION));
      if (token != null && isDated(head)) {
        keyWait.turnedAway(saleOfBid(head), token);
        return true;
      }
      return false;
    }

    private @Nullable Caller clerkOf(HttpRequest head, Collection<HttpRequest> writes) {
      try {
        var request = new Request(head, new byte[0], tokens);
        for (HttpRequest write : request.flag("dry_run") ? List.<HttpRequest>of() : writes) {
          Caller by = verify(write);
          if (by != null && by.role().includes(Role.CLERK) && sharesSale(by, request)) {
            return by;
          }
        }
        return null;
      } catch (Problem _) {
        return null;
      }
    }

    private static boolean sharesSale(Caller other, Request request) {
      return other.house().equals(request.caller().house()) && other.covers(request.sale());
    }

    private boolean hasToken(HttpRequest head, Predicate<Role> ofRole) {
      Caller caller = goodCaller(head);
      return caller != null && ofRole.test(caller.role());
    }

    private @Nullable Caller goodCaller(HttpRequest head) {
      try {
        return verify(head);
      } catch (Problem _) {
        return null;
      }
    }

    private @Nullable Caller verify(HttpRequest head) {
      String token = Tokens.bearer(head.headers().get(HttpHeaderNames.AUTHORIZATION));
      return token == null ? null : tokens.verify(token);
    }

    /**
     * Replies exactly once, now or later. The request may be released when this returns.
     *
     * @param sender gives whom it counts against
     * @param awaited whether its client is still there
     */
    public void handle(
        FullHttpRequest request,
        Supplier<Object> sender,
        BooleanSupplier awaited,
        Consumer<FullHttpResponse> reply) {
      ApiCall.start(this, request, new ApiCall.Client(sender, awaited, reply));
    }
  }
}
