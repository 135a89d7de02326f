const SHORTEST_MS = 3000;
const LONGEST_MS = 30_000;
/** So a page keeps a question with the owner for about a tenth of the time. */
const RESTS_A_POLL = 10;

/**
 * Polls for good. A crowd that fills its sale's owner is answered slowly, and so asks less often.
 * @param {() => unknown} poll may return a promise, which must not be rejected
 */
export function pollAtTheOwnersPace(poll) {
  const run = async () => {
    const began = performance.now();
    await poll();
    const rest = RESTS_A_POLL * (performance.now() - began);
    setTimeout(run, Math.min(Math.max(rest, SHORTEST_MS), LONGEST_MS));
  };
  setTimeout(run, SHORTEST_MS);
}
