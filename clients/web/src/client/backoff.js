const FIRST_MS = 200;
const LONGEST_MS = 5000;
/** Keeps a bid's wait under the 2 s for which a 503 holds its lot open. */
export const URGENT_DOUBLINGS = 4;

/**
 * How long to wait after some failures in a row. The wait is random, so that the clients of a dead
 * gateway do not all arrive at the next one together.
 * @param {number} failures from 1
 */
export function backoff(failures) {
  return Math.random() * Math.min(LONGEST_MS, FIRST_MS * 2 ** (failures - 1));
}
