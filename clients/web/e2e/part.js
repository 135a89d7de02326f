import { test as register } from "node:test";

const [part, parts] = (process.env.PART ?? "1/1").split("/").map(Number);
if (!(part >= 1 && part <= parts)) throw new Error("PART must name one of the parts, such as 2/3");
let seen = 0;

/**
 * Registers a test if it falls to this run. With PART=2/3, every third does, from the second on.
 * @param {string} name
 * @param {() => Promise<void>} body
 */
export function test(name, body) {
  if (seen++ % parts === part - 1) register(name, body);
}
