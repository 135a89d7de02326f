package gavel.load.fault;

import gavel.load.fault.DiskFaults.Spoil;
import gavel.load.fault.Firewall.Direction;
import java.io.IOException;
import java.util.Locale;

/** What {@code --fault} can break in a local cluster. */
public enum Fault {
  KILL_OWNER(0, _ -> CrashFaults::killOwner),
  PAUSE_OWNER(0, _ -> CrashFaults::pauseOwner),
  STALL_OWNER(0, _ -> StallFaults::stallOwner),
  STALL_FOLLOWERS(0, _ -> StallFaults::stallFollowers),
  CUT_OWNER(0, stage -> NetworkFaults.cutOwner(stage, Direction.BOTH)),
  CUT_OWNER_IN(0, stage -> NetworkFaults.cutOwner(stage, Direction.IN)),
  CUT_OWNER_OUT(0, stage -> NetworkFaults.cutOwner(stage, Direction.OUT)),
  NO_QUORUM(0, _ -> CrashFaults::noQuorum),
  NO_QUORUM_TWICE(0, _ -> CrashFaults::noQuorumTwice),
  KILL_ALL(0, _ -> CrashFaults::killAll),
  TWO_CRASH(0, _ -> CrashFaults::twoCrash),
  REPLICA_EMPTY(0, stage -> DiskFaults.returnSpoilt(stage, Spoil.EMPTY)),
  REPLICA_OLD(0, stage -> DiskFaults.returnSpoilt(stage, Spoil.OLD)),
  REPLICA_DAMAGED(0, stage -> DiskFaults.returnSpoilt(stage, Spoil.DAMAGED)),
  RECEIVER_DOWN(500, _ -> SettlementFaults::receiverDown),
  RECEIVER_SLOW(500, _ -> SettlementFaults::receiverSlow),
  RECEIVER_LOSES_REPLIES(500, SettlementFaults::receiverLosesReplies),
  KILL_OWNER_CLOSING(2_000, _ -> SettlementFaults::killOwnerClosing),
  KILL_OWNER_SETTLING(500, _ -> SettlementFaults::killOwnerSettling),
  KILL_GATEWAY(0, _ -> CrashFaults::killGateway),
  KILL_ZONE_GATEWAYS(0, _ -> CrashFaults::killZoneGateways),
  FLOOD(0, Flood::prepare),
  SLIP(0, Slip::prepare),
  RESTART(20_000, _ -> CrashFaults::restart);

  /** Whatever must be done before the clients connect. */
  interface Preparation {
    Script prepare(Stage stage) throws IOException, InterruptedException;
  }

  /** The fault itself. It begins before the bids do, and keeps time by the stage. */
  interface Script {
    void play(Stage stage) throws IOException, InterruptedException;
  }

  /** How many closing lots the fault needs to work on. */
  public final int closing;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a lambda that captures nothing.
  final Preparation preparation;

  Fault(int closing, Preparation preparation) {
    this.closing = closing;
    this.preparation = preparation;
  }

  public Injection on(LocalCluster cluster, boolean loseWitness, boolean anySpeed) {
    return new Injection(this, cluster, loseWitness, new Musts(anySpeed));
  }

  /** The name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
