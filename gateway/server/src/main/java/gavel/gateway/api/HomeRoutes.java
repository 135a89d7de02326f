package gavel.gateway.api;

import gavel.gateway.json.Fields;
import gavel.gateway.json.Problem;
import gavel.ports.CellNames;
import gavel.protocol.directory.Answer;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.HouseHome;
import gavel.routing.Failure;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Set;

/** The regions in which a house's sales and profiles may lie. */
final class HomeRoutes {
  private static final int MAX_REGIONS = 8;
  private static final int MAX_NAME_CHARS = 64;

  private HomeRoutes() {}

  static void get(ApiCall call) {
    Ask ask = Ask.newBuilder().setReadHome(call.request().caller().house()).build();
    call.ask(ask, answer -> call.reply(render(answer)));
  }

  static void put(ApiCall call) {
    Request request = call.request();
    Fields fields = request.fields().only("regions");
    if (!fields.has("regions")) {
      throw Problem.invalid("regions is required; give [] for no home");
    }
    List<String> regions = fields.texts("regions", MAX_REGIONS, MAX_NAME_CHARS);
    var home =
        HouseHome.newBuilder().setHouse(request.caller().house()).addAllRegions(checked(regions));
    String key = request.key();
    if (key != null) {
      home.addKeyedBuilder().setBy(request.caller().name()).setKey(key).addAllRegions(regions);
    }
    HouseChanges.ask(
        call,
        Ask.newBuilder().setSetHome(home).build(),
        outcome -> call.reply(render(HouseChanges.answered(outcome))));
  }

  /** The home that a request gives its sale, or none. */
  static List<String> ofSale(Request request) {
    return request.parameters("home").isEmpty()
        ? List.of()
        : checked(List.of(request.parameter("home").split(",", -1)));
  }

  private static List<String> checked(List<String> regions) {
    if (regions.size() == 2
        || regions.size() > MAX_REGIONS
        || Set.copyOf(regions).size() < regions.size()
        || !regions.stream().allMatch(CellNames::isValid)) {
      throw Problem.invalid(
          "a home names one region, to survive the loss of a zone, or from 3 to %d different ones, to survive that of a region"
              .formatted(MAX_REGIONS));
    }
    return regions;
  }

  private static FullHttpResponse render(Answer answer) {
    if (answer.getDetail().equals("key_reused")) {
      throw new Problem(422, "key_reused", "the key was used for another home");
    }
    if (!answer.hasHome()) {
      throw Problem.of(
          switch (answer.getDetail()) {
            case "no_place_at_home" -> Failure.NO_PLACE_AT_HOME;
            case "placed_elsewhere" -> Failure.PLACED_ELSEWHERE;
            default -> Failure.UPGRADING;
          });
    }
    List<String> regions = answer.getHome().getRegionsList();
    String survives = regions.isEmpty() ? "" : regions.size() == 1 ? "zone" : "region";
    return Responses.ok(out -> out.texts("regions", regions).textOrNull("survives", survives));
  }
}
