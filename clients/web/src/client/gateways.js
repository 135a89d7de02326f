/**
 * @typedef {object} Listed
 * @property {string[]} gateways
 * @property {number[]} [weights]
 * @property {string[]} [peers]
 * @property {string[]} [broadcasters] for a stream to try, in order, before any gateway
 */

/**
 * @param {string[]} urls
 * @param {number[] | undefined} weights
 */
function draw(urls, weights) {
  return urls
    .map((url, i) => ({ url, wait: -Math.log(1 - Math.random()) / (weights?.[i] ?? 1) }))
    .sort((a, b) => a.wait - b.wait)
    .map(({ url }) => url);
}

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
  return [...new Set([...(weights ? [] : [origin]), ...draw(gateways, weights), origin, ...peers])];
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
