package gavel.gateway.api;

import gavel.auction.state.Editions;
import gavel.gateway.admission.Client;
import gavel.gateway.auth.Revocations;
import gavel.gateway.auth.SignInLink;
import gavel.gateway.config.HouseSignIn;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.gateway.signin.CodeFlow;
import gavel.gateway.signin.MailedLinks;
import gavel.mail.Mail;
import gavel.protocol.auction.Query;
import gavel.protocol.auction.SaleView;
import gavel.protocol.directory.Ask;
import gavel.protocol.house.ReadHouse;
import io.netty.handler.codec.http.FullHttpResponse;
import java.net.URI;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** How a stranger signs in: at the house's provider, or by a link that is emailed to them. */
final class SignInRoutes {
  private static final int LEAST_DEVICE_CHARS = 32;
  private static final int MAX_CODE_CHARS = 4096;

  private SignInRoutes() {}

  static void describe(JsonWriter out, HouseSignIn signIn) {
    out.text("house", signIn.house());
    switch (signIn.method()) {
      case HouseSignIn.ByProvider by ->
          out.text("method", "provider").flag("staff", by.provider().staff());
      case HouseSignIn.ByEmail _ -> out.text("method", "email").flag("staff", false);
    }
  }

  static void begin(ApiCall call) {
    Fields fields = call.request().fields().only("origin", "device", "afresh");
    String house = call.request().id("house");
    CodeFlow flow = call.lane().signIns().codeFlow(house, origin(fields));
    CodeFlow.Attempt attempt = attempt(house, fields);
    boolean afresh = fields.flag("afresh");
    replyOffLane(
        call,
        house,
        () -> {
          URI url = flow.begin(attempt, afresh);
          return Responses.ok(out -> out.text("url", url.toString()));
        });
  }

  static void finish(ApiCall call) {
    Fields fields = call.request().fields().only("origin", "device", "state", "code");
    String house = call.request().id("house");
    CodeFlow flow = call.lane().signIns().codeFlow(house, origin(fields));
    CodeFlow.Attempt attempt = attempt(house, fields);
    String state = fields.text("state", Fields.MAX_LINE_CHARS);
    String code = fields.text("code", MAX_CODE_CHARS);
    replyOffLane(
        call,
        house,
        () -> {
          CodeFlow.SignedIn person = flow.finish(attempt, state, code);
          return Responses.ok(
              out ->
                  out.text("token", person.idToken())
                      .textIfAny("name", person.name())
                      .textIfAny("email", person.email()));
        });
  }

  /** Each house has its own redirect, so one provider's code is never taken to another. */
  private static CodeFlow.Attempt attempt(String house, Fields fields) {
    String device = fields.id("device");
    if (device.length() < LEAST_DEVICE_CHARS) {
      throw Problem.invalid("device needs " + LEAST_DEVICE_CHARS + " random characters");
    }
    String redirect = origin(fields) + "/houses/" + Pages.escape(house) + "/signed-in";
    return new CodeFlow.Attempt(URI.create(redirect), device);
  }

  /** The sale and the lot must exist, so the mail holds no words of its requester's. */
  static void mailLink(ApiCall call) {
    Request request = call.request();
    Fields fields = request.fields().only("origin", "email", "lot");
    String given = fields.text("email", Mail.MAX_ADDRESS_CHARS);
    if (!Mail.isAddress(given)) {
      throw Problem.invalid("email must be one address, such as ada@example.com");
    }
    if (!(call.sender() instanceof Client.Network)) {
      // Each new account would otherwise bring its own allowance.
      throw Problem.invalid("ask for a link over HTTP, and with no token");
    }
    String address = given.toLowerCase(Locale.ROOT);
    String origin = origin(fields);
    String lot = fields.optionalId("lot");
    call.read(
        request.query(Query.Kind.SALE),
        result -> ApiCall.unrefused(result).getSale(),
        sale -> {
          MailedLinks links = call.lane().signIns().mailedLinks(sale.getHouse(), origin);
          links.admit(call.sender());
          String page = origin + "/sales/" + Pages.escape(sale.getSale()) + "#";
          if (lot.isEmpty()) {
            mailLink(call, links, sale, address, page);
            return;
          }
          call.read(
              request.query(Query.Kind.LOT).setLot(lot),
              ApiCall::unrefused,
              _ -> mailLink(call, links, sale, address, page + "lot=" + Pages.escape(lot) + "&"));
        });
  }

  private static void mailLink(
      ApiCall call, MailedLinks links, SaleView sale, String address, String page) {
    call.ask(
        Ask.newBuilder().setReadHouse(ReadHouse.newBuilder().setHouse(sale.getHouse())).build(),
        answer -> {
          String bidder = links.bidderAt(address, answer.getHouse().getSalt());
          signLink(
              call,
              sale,
              address,
              bidder,
              link -> deliver(call, links, sale, address, bidder, page + "link=" + link));
        });
  }

  /** Catches up first, or a revocation just made elsewhere would end the new link too. */
  private static void signLink(
      ApiCall call, SaleView sale, String address, String bidder, Consumer<String> next) {
    Revocations revocations = call.lane().tokens().revocations();
    Runnable send =
        () -> {
          revocations.requireRead();
          var link =
              new SignInLink(
                  UUID.randomUUID().toString(),
                  sale.getHouse(),
                  sale.getSale(),
                  bidder,
                  TokenRoutes.now(call) + MailedLinks.LIFE.toMillis(),
                  Editions.epoch(sale),
                  revocations.lineageOfBidder(sale.getHouse(), bidder),
                  address);
          next.accept(SignInLink.sign(link.unsigned(), call.lane().config().tokenSecrets()));
        };
    revocations.catchUp(call.lane().loop(), () -> call.step(send));
  }

  /** A stranger may have used up what a mailbox's tags share, which must not shut a bidder out. */
  private static void deliver(
      ApiCall call, MailedLinks links, SaleView sale, String address, String bidder, String url) {
    String title = sale.getTerms().getTitle();
    var threads = call.lane().signIns().threadsOf(sale.getHouse());
    Runnable answer =
        () ->
            call.reply(
                Responses.ok(out -> out.number("expires_in_s", MailedLinks.LIFE.toSeconds())));
    Consumer<Boolean> ifAccount =
        exists -> {
          // Neither the answer's time nor a full queue may tell who has an account.
          call.beside(threads, exists ? () -> links.sendToAccount(address, title, url) : () -> {});
          answer.run();
        };
    call.offLane(
        threads,
        () -> links.send(address, title, url),
        isSettled -> {
          if (isSettled) {
            answer.run();
          } else {
            ProfileRoutes.exists(call, sale.getHouse(), bidder, ifAccount);
          }
        });
  }

  private static String origin(Fields fields) {
    return fields.text("origin", Fields.MAX_LINE_CHARS);
  }

  private static void replyOffLane(ApiCall call, String house, Supplier<FullHttpResponse> work) {
    call.offLane(call.lane().signIns().threadsOf(house), work, call::reply);
  }
}
