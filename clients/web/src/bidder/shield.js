import { h, REACTION_MS } from "../common/dom.js";

/** Covers the place of a button that has just gone, so that a finger on its way there meets nothing. */
export class Shield {
  #element = h("div", { class: "shield" });
  /** Where the button was at the last drawing. @type {DOMRect | undefined} */
  #place;

  /** @param {DOMRect} button empty while it is hidden */
  follow(button) {
    const left = this.#place;
    this.#place = button.height ? button : undefined;
    if (this.#place) return this.#element.remove();
    if (!left) return;
    for (const side of /** @type {const} */ (["top", "left", "width", "height"]))
      this.#element.style[side] = `${left[side]}px`;
    document.body.append(this.#element);
    setTimeout(() => this.#element.remove(), REACTION_MS);
  }
}
