import { h } from "../common/dom.js";
import { instant } from "../common/words.js";

/** @import { Money } from "../common/money.js" */

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {Element[]} children
 */
function svg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/**
 * A lot's price as steps in time, or nothing before it has moved.
 * @param {{at: string, price?: number | null}[]} events
 * @param {boolean} complete whether those are all of the lot's events
 * @param {Money} money
 * @param {string} [zone]
 */
export function priceChart(events, complete, money, zone) {
  const points = events.flatMap(({ at, price }) =>
    price ? [{ at, time: Date.parse(at), price }] : [],
  );
  const [first, last] = [points.at(0), points.at(-1)];
  if (!first || !last || first.price === last.price) return null;
  const steps = points.map(({ time, price }) => {
    const x = (100 * (time - first.time)) / Math.max(1, last.time - first.time);
    const y = 100 - (100 * (price - first.price)) / (last.price - first.price);
    return `H${x.toFixed(2)}V${y.toFixed(2)}`;
  });
  const line = `M0,100${steps.join("")}`;
  const [low, high] = [first.price, last.price].map((price) => money.short(price));
  return h(
    "figure",
    { class: "chart" },
    h(
      "figcaption",
      { class: "eyebrow" },
      "Price over time",
      !complete && `, to event ${events.length.toLocaleString()}`,
    ),
    h("div", { class: "prices quiet" }, h("span", {}, high), h("span", {}, low)),
    svg(
      "svg",
      {
        viewBox: "0 0 100 100",
        preserveAspectRatio: "none",
        role: "img",
        "aria-label": `The price rose from ${low} to ${high}.`,
      },
      svg("path", { class: "area", d: `${line}V100Z` }),
      svg("path", { class: "line", d: line }),
    ),
    h(
      "div",
      { class: "times quiet" },
      [first, last].map(({ at }) => h("span", {}, instant(at, zone))),
    ),
  );
}
