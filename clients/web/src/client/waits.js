// The waits that must outlast the servers'. The first few repeat the servers' deadlines, and
// `WaitsTest` compares the two.
export const ANSWER_MS = 3000;
export const QUEUE_MS = 1300;
export const USUAL_FAILOVER_MS = 700;
export const FAILOVER_MS = 2000;

const ROUND_TRIP_MS = 200;
const SLOW_NETWORK_MS = 5000;

/** For the answer to one attempt at a request. */
export const REQUEST_MS = ANSWER_MS + SLOW_NETWORK_MS;
/** How long a bid goes unanswered before a copy is sent. */
export const COPY_AFTER_MS = USUAL_FAILOVER_MS;
/** Longer than a bid queues for a busy owner, so that copies do not add to an overload. */
export const BUSY_COPY_AFTER_MS = QUEUE_MS + ROUND_TRIP_MS;
/** The wait before each scout is longer than a failover, and grows in a real outage. */
export const FIRST_SCOUT_MS = 2 * FAILOVER_MS;
export const LONGEST_SCOUT_MS = 8 * FAILOVER_MS;
/** A lot that ends so soon may close before the first scout is back, so its bidders wait half. */
export const ENDING_MS = FIRST_SCOUT_MS + FAILOVER_MS;
