import { backoff } from "../client/backoff.js";
import { leavesDoubt, newKey } from "../client/http.js";

/** @import { Http } from "../client/http.js" */

const ATTEMPTS = 4;
const PROBE_MS = 2000;
const SILENCE_MS = 8000;
const TOO_LARGE = {
  code: "too_large",
  detail:
    "The file is too large for a proxy in front of the gateway. Split it, or have that limit raised",
};
const UNANSWERED = {
  code: "outcome_unknown",
  detail: "No gateway answered. Check the file again to see what the sale has now",
};

/**
 * Sends a file again if its sale or the gateway is unavailable, each time through the next gateway
 * and under one key, so that it is imported at most once.
 * @param {Http} http
 * @param {string} target
 * @param {Blob} file
 * @param {(share: number) => void} onSent
 */
export async function upload(http, target, file, onSent) {
  const headers = { authorization: `Bearer ${http.token}`, "idempotency-key": newKey() };
  const first = http.gateways.indexOf(http.gateway);
  let doubt;
  for (let failures = 1; ; failures++) {
    const gateway = http.gateways[(first + failures - 1) % http.gateways.length];
    const { status, answer } = await attempt(gateway, target, headers, file, onSent);
    if ([401, 429].includes(status) && doubt) return { ok: false, answer: doubt };
    if (status < 500) return { ok: status < 300, answer };
    // That a later attempt was not recorded says nothing of an earlier one.
    if (leavesDoubt({ status, code: answer.code }))
      doubt = answer.code === "outcome_unknown" ? answer : UNANSWERED;
    if (failures === ATTEMPTS) return { ok: false, answer: doubt ?? answer };
    await new Promise((resolve) => setTimeout(resolve, backoff(failures)));
  }
}

/**
 * A long import may take minutes, so an attempt ends only when its gateway shows no sign of life.
 * `fetch` cannot report how much of a request has been sent.
 * @param {string} gateway
 * @param {string} target
 * @param {Record<string, string>} headers
 * @param {Blob} file
 * @param {(share: number) => void} onSent
 * @returns {Promise<{status: number, answer: any}>}
 */
function attempt(gateway, target, headers, file, onSent) {
  const request = new XMLHttpRequest();
  const over = new AbortController();
  let silentProbes = 0;
  const alive = () => (silentProbes = 0);
  const probes = setInterval(() => {
    if (++silentProbes > SILENCE_MS / PROBE_MS) request.abort();
    else fetch(`${gateway}/healthz`, { signal: over.signal }).then(alive, () => {});
  }, PROBE_MS);
  return new Promise((resolve) => {
    request.open("POST", gateway + target);
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.responseType = "json";
    request.upload.onprogress = ({ loaded, total }) => {
      alive();
      onSent(loaded / total);
    };
    request.onloadend = () => {
      clearInterval(probes);
      over.abort();
      const { status, response } = request;
      const answer = response ?? (status === 413 && TOO_LARGE);
      resolve(answer ? { status, answer } : { status: 503, answer: UNANSWERED });
    };
    request.send(file);
  });
}
