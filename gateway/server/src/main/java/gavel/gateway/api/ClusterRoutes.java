package gavel.gateway.api;

import gavel.directory.Shards;
import gavel.gateway.config.GatewayConfig;
import gavel.gateway.json.Fields;
import gavel.gateway.json.JsonWriter;
import gavel.gateway.json.Problem;
import gavel.gateway.json.Times;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ClusterStatus;
import gavel.protocol.directory.ShardRecord;
import gavel.protocol.directory.Targets;
import gavel.routing.Router;
import java.util.List;

/** This gateway, and the cluster behind it. */
final class ClusterRoutes {
  private ClusterRoutes() {}

  static void gateways(ApiCall call) {
    String sale = call.request().parameter("sale");
    if (sale.isEmpty()) {
      gateways(call, sale, Targets.getDefaultInstance());
    } else {
      call.lane()
          .steering()
          .targets(Fields.checkId("sale", sale), targets -> gateways(call, sale, targets));
    }
  }

  private static void gateways(ApiCall call, String sale, Targets steered) {
    List<Targets.Target> targets = steered.getTargetsList();
    List<String> broadcasters =
        steered.hasPool() ? call.lane().steering().broadcastersFor(sale) : List.of();
    GatewayConfig config = call.lane().config();
    Router router = call.lane().router();
    call.reply(
        Responses.ok(
            out -> {
              if (targets.isEmpty()) {
                out.texts("gateways", config.peers());
              } else {
                out.texts("gateways", targets.stream().map(Targets.Target::getUrl).toList())
                    .numbers("weights", targets.stream().map(Targets.Target::getWeight).toList())
                    .texts("peers", config.peers());
              }
              if (!broadcasters.isEmpty()) {
                out.texts("broadcasters", broadcasters);
              }
              out.flag("demo", config.demo());
              if (!config.signIns().isEmpty()) {
                out.objects("sign_in", config.signIns(), SignInRoutes::describe);
              }
              if (router.isConnected()) {
                out.text("server_time", Times.format(router.serverTime()));
              }
            }));
  }

  static void status(ApiCall call) {
    String house = call.request().caller().house();
    call.ask(
        Ask.newBuilder().setClusterStatus(Ask.Empty.getDefaultInstance()).build(),
        answer ->
            call.offLane(
                () -> Responses.ok(out -> status(out, answer.getCluster(), house)), call::reply));
  }

  private static void status(JsonWriter out, ClusterStatus cluster, String house) {
    out.objects(
        "nodes",
        cluster.getNodesList(),
        (item, node) ->
            item.text("name", node.getNode().getName())
                .textOrNull("zone", node.getNode().getZone())
                .textOrNull("cell", node.getNode().getCell())
                .flag("up", node.getUp())
                .flag("caught_up", node.getCaughtUp())
                .flag("draining", node.getNode().getDraining())
                .number("replicas", node.getReplicas())
                .number("owned", node.getOwned()));
    out.objects("shards", cluster.getShardsList(), (item, shard) -> shard(item, shard, house));
  }

  private static void shard(JsonWriter out, ClusterStatus.ShardView shard, String house) {
    ShardRecord record = shard.getRecord();
    out.number("shard", record.getShard())
        .textOrNull("cell", record.getCell())
        .textOrNull("owner", shard.getOwner())
        .number("fencing_token", shard.getFencingToken())
        .texts("replicas", record.getVotersList())
        .texts("behind", shard.getBehindList())
        .number("lag", shard.getLag());
    // The counts cover the whole shard, and would tell of other houses' trade.
    if (record.getSoleHouse().equals(house)) {
      out.number("sales", Shards.salesIn(record))
          .number("open_lots", shard.getOpenLots())
          .number("unsettled_lots", shard.getUnsettledLots());
    }
  }

  static void health(ApiCall call) {
    call.reply(Responses.ok(out -> out.text("gateway", call.lane().config().name())));
  }

  static void readiness(ApiCall call) {
    if (!call.lane().router().reachesItsCell()) {
      throw new Problem(
          503,
          "no_quorum",
          "this gateway hears from no ledger node of its cell, or only from a minority");
    }
    call.lane().tokens().revocations().requireRead();
    if (call.lane().router().leases().areMostLost()) {
      throw new Problem(503, "overloaded", "this gateway has lost most of its leases; use another");
    }
    health(call);
  }
}
