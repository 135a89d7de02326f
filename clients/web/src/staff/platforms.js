import { path } from "../client/http.js";
import { ask, field, h } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { resultsImporter } from "./import.js";

/** @import { Desk } from "./main.js" */
/** @typedef {NonNullable<Desk["sale"]["platforms"]>[number]} Platform */

const DAY_S = 86_400;

/**
 * Each other platform's key and results.
 * @param {Desk} desk
 */
export function platformsView(desk) {
  const { platforms } = desk.sale;
  const none =
    "No other platform bids in this sale. To add one, give it a name and a range of paddles under Terms.";
  if (!platforms) return [h("p", { class: "card quiet" }, none)];
  return platforms.flatMap((platform) => [
    h(
      "header",
      { class: "heading" },
      h(
        "div",
        {},
        h("h3", {}, platform.title),
        h("p", { class: "quiet" }, `Paddles ${platform.first_paddle} to ${platform.last_paddle}`),
      ),
      h(
        "div",
        { class: "tools" },
        h("button", { onclick: () => issue(desk, platform) }, "Make a key"),
        h("button", { onclick: () => revoke(desk, platform) }, "Revoke its keys"),
      ),
    ),
    resultsImporter(desk, platform.title, path`platforms/${platform.code}/results`),
  ]);
}

/**
 * @param {Desk} desk
 * @param {Platform} platform
 */
function issue({ http, sale }, { code, title }) {
  const days = h("input", { type: "number", min: 1, max: 366, value: 30, required: true });
  ask(`A key for ${title}`, [field("Days that it lasts", days)], "Make the key", async () => {
    const body = { platform: code, sale: sale.sale, expires_in_s: days.valueAsNumber * DAY_S };
    const { token } = await http.write("POST", "/v1/tokens", body);
    const key = h("input", { readonly: true, value: token });
    const hint =
      "It is shown only now. It can bid with this platform's paddles and send its results, in this sale alone. Revoking you ends it too.";
    ask(`The key for ${title}`, [field("Key", key, hint)], "Copy", () =>
      navigator.clipboard.writeText(token),
    );
    key.select();
  });
}

/**
 * @param {Desk} desk
 * @param {Platform} platform
 */
function revoke({ http }, { code, title }) {
  const resender = new Resender(http);
  const effect = `This ends every key of ${title}, in all of the house's sales. Its bids stand, and you can make a new key.`;
  ask(`Revoke the keys of ${title}`, [h("p", {}, effect)], "Revoke", async () => {
    await resender.write("POST", "/v1/revocations", { platform: code });
    ask(
      "Revoked",
      [h("p", { role: "status" }, "They stop working within 5 seconds.")],
      "Close",
      () => {},
    );
  });
}
