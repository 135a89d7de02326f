import { h } from "../common/dom.js";

/** @import { LotList } from "./list.js" */
/** @import { Panel } from "./panel.js" */

/** Whether the panel and the list share one column, as in the style sheet. */
export function isNarrow() {
  return matchMedia("(width < 56rem)").matches;
}

/** The lot that the page's address names, if any. */
export function chosenLot() {
  return new URLSearchParams(location.hash.slice(1)).get("lot");
}

/** On a narrow screen a chosen lot takes the list's place, and Back returns to where that was left. */
export class Layout {
  /** A card, and how far down the screen it was. @type {{card?: Element, top: number, y: number}} */
  #place = { top: 0, y: 0 };
  #panel;
  #list;
  #draw;

  /**
   * @param {Panel} panel
   * @param {LotList} list
   * @param {() => void} draw
   */
  constructor(panel, list, draw) {
    this.#panel = panel;
    this.#list = list;
    this.#draw = draw;
    list.bar.prepend(h("a", { class: "back", href: "#lots" }, "‹ Lots"));
    this.element = h("main", { class: "page saleroom" }, list.bar, panel.element, list.element);
    this.element.classList.toggle("chosen", chosenLot() !== null);
    history.scrollRestoration = "manual";
    list.onask = () => this.#showList();
    addEventListener("hashchange", () => this.#follow());
    // A link to where the page is already changes no address.
    addEventListener("click", ({ target }) => {
      const hash = target instanceof Element && target.closest("a")?.hash;
      if (hash && hash === location.hash) this.#follow();
    });
  }

  #follow() {
    if (!this.element.classList.contains("chosen")) this.#notePlace();
    this.#redraw();
    if (chosenLot() !== null || location.hash === "#block") {
      if (isNarrow()) scrollTo(0, this.element.offsetTop);
      this.#panel.reveal();
      // Otherwise Back would come here, and not to the place in the list.
      if (chosenLot() === null) history.replaceState(null, "", "#lots");
    } else if (isNarrow()) this.#returnToPlace();
  }

  #redraw() {
    this.element.classList.toggle("chosen", chosenLot() !== null);
    this.#draw();
  }

  #notePlace() {
    const cards = [...this.#list.element.querySelectorAll("li")];
    const card = cards.find((each) => each.getBoundingClientRect().top > 0);
    this.#place = { card, top: card?.getBoundingClientRect().top ?? 0, y: scrollY };
  }

  /** Lots above the place may have closed and gone meanwhile. */
  #returnToPlace() {
    const { card, top, y } = this.#place;
    if (card?.isConnected && top < innerHeight) scrollBy(0, card.getBoundingClientRect().top - top);
    else scrollTo(0, y);
  }

  #showList() {
    if (!isNarrow()) return;
    if (chosenLot() !== null) history.pushState(null, "", "#lots");
    this.#redraw();
    this.#list.element.scrollIntoView();
  }
}
