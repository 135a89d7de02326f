import { AssertionError } from "node:assert";

/**
 * Wraps a test that asserts the right behaviour where a known bug remains. It passes only while an
 * assertion fails, so any other error, and the bug's fix, are both noticed.
 * @template {unknown[]} Given
 * @param {string} bug
 * @param {(...given: Given) => unknown} body
 * @returns {(...given: Given) => Promise<void>}
 */
export function expectedToFail(bug, body) {
  return async (...given) => {
    try {
      await body(...given);
    } catch (error) {
      if (error instanceof AssertionError) return;
      throw error;
    }
    throw new Error(`This test was expected to fail, but passed. Is this fixed: ${bug}?`);
  };
}
