package gavel.gateway.api;

import gavel.gateway.GatewayConfig;
import gavel.gateway.json.Json;
import gavel.gateway.json.Problem;
import gavel.protocol.directory.Ask;
import gavel.protocol.directory.ClusterStatus;

/** This gateway, and the cluster behind it. */
final class ClusterRoutes {
  private ClusterRoutes() {}

  static void gateways(Call call) {
    GatewayConfig config = call.lane().config();
    call.reply(
        Responses.ok(out -> out.texts("gateways", config.peers()).flag("demo", config.demo())));
  }

  static void status(Call call) {
    call.ask(
        Ask.newBuilder().setClusterStatus(Ask.Empty.getDefaultInstance()).build(),
        answer ->
            call.offLane(() -> Responses.ok(out -> status(out, answer.getCluster())), call::reply));
  }

  private static void status(Json out, ClusterStatus cluster) {
    out.objects(
        "nodes",
        cluster.getNodesList(),
        (item, node) ->
            item.text("name", node.getNode().getName())
                .textOrNull("zone", node.getNode().getZone())
                .flag("up", node.getUp())
                .flag("caught_up", node.getCaughtUp())
                .flag("draining", node.getNode().getDraining())
                .number("replicas", node.getReplicas())
                .number("owned", node.getOwned()));
    out.objects(
        "shards",
        cluster.getShardsList(),
        (item, shard) ->
            item.number("shard", shard.getRecord().getShard())
                .textOrNull("owner", shard.getOwner())
                .number("fencing_token", shard.getToken())
                .texts("replicas", shard.getRecord().getVotersList())
                .texts("behind", shard.getBehindList())
                .number("lag", shard.getLag())
                .number("sales", shard.getRecord().getSales())
                .number("open_lots", shard.getOpenLots())
                .number("unsettled_lots", shard.getUnsettledLots()));
  }

  static void health(Call call) {
    call.reply(Responses.ok(out -> out.text("gateway", call.lane().config().name())));
  }

  static void readiness(Call call) {
    if (!call.lane().router().isConnected()) {
      throw new Problem(503, "no_quorum", "this gateway hears from no ledger node");
    }
    health(call);
  }
}
