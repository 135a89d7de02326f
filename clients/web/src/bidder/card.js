import { picture } from "../common/catalogue.js";
import { badge, fill, h, setText } from "../common/dom.js";
import { estimate, headline, lotNumber, progress } from "../common/words.js";
import { star } from "./star.js";

/** @import { LotEntry } from "../client/types.js" */
/** @import { Room } from "./main.js" */

/**
 * A lot in a list. Its entry must have been read.
 * @param {Room} room
 * @param {string} lot
 */
export function lotCard(room, lot) {
  const { catalogue, stream, money } = room;
  const watch = star(room);
  const price = h("span", { class: "figure" });
  const clock = badge("");
  const standing = badge("");
  const link = h("a", { href: `#${new URLSearchParams({ lot })}` });
  /** @type {LotEntry | undefined} */
  let drawn;
  /** @param {string} [shown] the lot in the panel */
  const update = (shown) => {
    const entry = /** @type {LotEntry} */ (catalogue.entry(lot));
    if (entry !== drawn) {
      const number = h("span", { class: "eyebrow" }, `Lot ${lotNumber(entry)}: `);
      fill(
        link,
        picture(entry),
        h("span", { class: "name" }, number, entry.title),
        h(
          "span",
          { class: "quiet" },
          [entry.attributes?.[0].value, estimate(entry, money)].filter(Boolean).join(" · "),
        ),
        h(
          "span",
          { class: "state" },
          price,
          standing,
          clock,
          entry.notice && badge("notice", "pending"),
        ),
      );
    }
    drawn = entry;
    const state = stream.board.state(lot) ?? entry;
    const { text, tone } = progress(state, stream.clock, entry);
    const mine = stream.board.standing(lot) ?? "";
    setText(price, headline(state, money, entry).figure);
    setText(clock, text);
    setText(
      standing,
      mine === "unknown"
        ? ""
        : mine === "lost"
          ? "not won"
          : mine === "held"
            ? state.ends_at
              ? "waiting"
              : "sealed"
            : mine,
    );
    clock.dataset.tone = mine === "lost" ? "plain" : tone;
    standing.dataset.tone = mine;
    watch.draw(lot);
    link.ariaCurrent = `${lot === shown}`;
  };
  update();
  return { element: h("li", {}, link, watch.element), update };
}
