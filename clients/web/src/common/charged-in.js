import { Problem } from "../client/http.js";
import { field, h, select } from "./dom.js";

/** The question that a dialog gains when the ledgers cannot tell which system has a lot's charge. */
export function chargedIn() {
  const place = h("div", { hidden: true });
  /** @type {HTMLSelectElement | undefined} */
  let choice;
  return {
    place,
    answer: () => choice?.value || undefined,
    /**
     * If that is why an adjustment was refused, it asks, and throws what to say.
     * @param {unknown} error
     */
    askIfUnknown(error) {
      if (!(error instanceof Problem) || error.code !== "accounts_unknown") return;
      /** @type {string[]} */
      const systems = error.body.accounts ?? [];
      choice = select({ "": "Choose…", ...Object.fromEntries(systems.map((it) => [it, it])) });
      choice.required = true;
      const hint = "Look in the books. With the wrong one, the lot is charged in two systems.";
      place.hidden = false;
      place.replaceChildren(field("Accounts system that has this lot", choice, hint));
      throw new Error("The house has had several accounts systems. Say which has this lot", {
        cause: error,
      });
    },
  };
}
