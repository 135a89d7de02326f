package gavel.load.worker;

import gavel.load.plan.Plan;
import gavel.load.plan.Target;
import gavel.load.trace.Trace.Share;
import java.time.Duration;

/**
 * What a worker process is told on its standard input.
 *
 * @param steered whether pages ask which gateways to use
 * @param clockOffset what to add to this machine's clock to get the run's reference clock
 * @param patience how long after the last bid is due the worker waits for answers and closes
 * @param anySpeed whether a bidder waits that long for each answer, and so drops no connection
 * @param folder where it writes its trace
 */
public record Assignment(
    Plan plan,
    Target target,
    Share share,
    boolean steered,
    Duration clockOffset,
    Duration clockUncertainty,
    Duration patience,
    boolean anySpeed,
    String folder) {}
