package gavel.simulator;

import java.util.List;

/**
 * How many gateways a run has.
 *
 * @param lanes the routers in each gateway
 * @param unused how many of the gateways get no clients
 */
record GatewayTier(int gateways, int lanes, int unused) {
  /** For a test that scripts its own faults. */
  static final GatewayTier PAIR = new GatewayTier(2, 1, 0);

  GatewayTier {
    if (lanes < 1 || unused >= gateways) {
      throw new IllegalArgumentException("clients need at least one gateway with one lane");
    }
  }

  /** Most are small, because there each fault strikes a large share of the bids. */
  static GatewayTier draw(World world) {
    int gateways = world.pick(List.of(1, 2, 2, 2, 2, 3, 3, 4, 5, 8));
    int lanes = world.pick(List.of(1, 1, 1, 1, 2, 2, 3));
    return new GatewayTier(gateways, lanes, world.between(0, (gateways - 1) / 2));
  }

  /** A gateway for every four ledger nodes, and so for every two sales of a large run. */
  static GatewayTier beside(int ledgers) {
    return new GatewayTier(Math.max(2, ledgers / 4), 2, 0);
  }
}
