import { AssertionError } from "node:assert";

/**
 * Wraps a test of a known bug, which sets the scene and returns a check of the right behaviour. It
 * passes only while that check's assertion fails, so a broken set-up and a fix are both noticed.
 * @template {unknown[]} Given
 * @param {string} bug
 * @param {(...given: Given) => Promise<() => void>} setUp
 * @returns {(...given: Given) => Promise<void>}
 */
export function expectedToFail(bug, setUp) {
  return async (...given) => {
    const check = await setUp(...given);
    try {
      check();
    } catch (error) {
      if (error instanceof AssertionError) return;
      throw error;
    }
    throw new Error(`This test was expected to fail, but passed. Is this fixed: ${bug}?`);
  };
}
