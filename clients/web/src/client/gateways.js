/** @typedef {{gateways: string[], weights?: number[], peers?: string[]}} Listed */

/**
 * Where to read the gateways that a sale's clients should use.
 * @param {string | null} sale
 */
export function gatewaysOf(sale) {
  return sale ? `/v1/gateways?sale=${encodeURIComponent(sale)}` : "/v1/gateways";
}

/**
 * The order in which to try gateways: drawn by weight, or with no weights the page's own first.
 * Every place is drawn, so that a dead gateway's pages spread over all the rest however they came
 * to it. The page's own and its peers are the last resort.
 * @param {string} origin
 * @param {Listed} listed
 */
export function lineUp(origin, { gateways, weights, peers = [] }) {
  const drawn = gateways
    .map((gateway, i) => ({ gateway, wait: -Math.log(1 - Math.random()) / (weights?.[i] ?? 1) }))
    .sort((a, b) => a.wait - b.wait)
    .map(({ gateway }) => gateway);
  return [...new Set([...(weights ? [] : [origin]), ...drawn, origin, ...peers])];
}

/**
 * Puts last the gateways that are no longer listed. It adds none, since a page's security policy
 * lets it reach only those that were listed when it was served.
 * @param {string[]} gateways changed in place
 * @param {Listed} listed
 */
export function reorder(gateways, listed) {
  if (!listed.weights) return;
  const fresh = lineUp(gateways[0], listed).filter(
    (gateway) => gateways.includes(gateway) && listed.gateways.includes(gateway),
  );
  gateways.splice(0, gateways.length, ...new Set([...fresh, ...gateways]));
}
