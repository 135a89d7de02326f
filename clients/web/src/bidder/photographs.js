import { photographsOf, picture } from "../common/catalogue.js";
import { h, setText } from "../common/dom.js";
import { count, lotNumber } from "../common/words.js";

/** @import { LotEntry } from "../client/types.js" */

/** As in the style sheet. */
const ZOOM = 3;

/**
 * A lot's first photograph, which opens them all.
 * @param {LotEntry} entry
 */
export function cover(entry) {
  const { length } = photographsOf(entry);
  if (!length) return picture(entry);
  const label = `Enlarge ${count(length, "photo")}`;
  const onclick = () => examine(entry, 0);
  const tally = h("span", { class: "tally", "aria-hidden": "true" }, count(length, "photo"));
  return h(
    "button",
    { class: "cover", "aria-label": label, onclick },
    picture(entry, "medium"),
    tally,
  );
}

/**
 * The first photograph across a phone's width. The cover is small there, to keep Bid in sight.
 * @param {LotEntry} entry
 */
export function plate(entry) {
  const [src] = photographsOf(entry, "medium");
  const onclick = () => examine(entry, 0);
  return (
    src &&
    h("img", {
      class: "plate",
      loading: "lazy",
      alt: "",
      src,
      onclick,
      onerror: (e) => e.target.remove(),
    })
  );
}

/**
 * One small copy of each photograph, if there are several.
 * @param {LotEntry} entry
 */
export function thumbnails(entry) {
  const sources = photographsOf(entry, "small");
  if (sources.length < 2) return [];
  return sources.map((src, i) =>
    h(
      "button",
      { "aria-label": `Photograph ${i + 1}`, onclick: () => examine(entry, i) },
      h("img", { loading: "lazy", alt: "", src }),
    ),
  );
}

/**
 * Fills the screen with a lot's photographs. Swiping and panning are the browser's own scrolling.
 * @param {LotEntry} entry
 * @param {number} first
 */
function examine(entry, first) {
  const title = `Lot ${lotNumber(entry)}: ${entry.title}`;
  const slides = photographsOf(entry).map((src, i) => slide(src, `Photograph ${i + 1}`));
  const reel = h("div", { class: "reel", role: "group", "aria-label": title, tabindex: 0 }, slides);
  const position = h("span", { role: "status" });
  const zoom = h("button", { onclick: () => magnify(0.5, 0.5) });
  const shown = () => Math.round(reel.scrollLeft / reel.clientWidth);
  const draw = () => {
    setText(position, `${shown() + 1} of ${slides.length}`);
    setText(zoom, slides[shown()]?.classList.contains("zoomed") ? "Zoom out" : "Zoom in");
  };
  /** @param {number} to */
  const turn = (to) => {
    reel.scrollLeft = ((to + slides.length) % slides.length) * reel.clientWidth;
    draw();
  };
  /** Keeps a point still, given as shares of the width and height. @type {(x: number, y: number) => void} */
  const magnify = (x, y) => {
    const frame = slides[shown()];
    if (frame.classList.toggle("zoomed"))
      frame.scrollTo((ZOOM - 1) * x * frame.clientWidth, (ZOOM - 1) * y * frame.clientHeight);
    draw();
  };
  reel.onscroll = draw;
  reel.onclick = ({ clientX, clientY }) => {
    const { left, top, width, height } = reel.getBoundingClientRect();
    magnify((clientX - left) / width, (clientY - top) / height);
  };
  /** @type {(label: string, sign: string, by: number) => HTMLElement | false} */
  const arrow = (label, sign, by) =>
    slides.length > 1 &&
    h("button", { "aria-label": label, onclick: () => turn(shown() + by) }, sign);
  const close = h("button", { onclick: () => dialog.close() }, "Close");
  /** @type {HTMLDialogElement} */
  const dialog = h(
    "dialog",
    { class: "viewer", "aria-label": "Photographs", onclose: () => dialog.remove() },
    h("div", { class: "strip" }, h("h2", {}, title), close),
    reel,
    h("div", { class: "strip" }, arrow("Previous", "‹", -1), position, zoom, arrow("Next", "›", 1)),
  );
  dialog.onkeydown = (event) => {
    const by = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (!by || slides[shown()].classList.contains("zoomed")) return;
    event.preventDefault();
    turn(shown() + by);
  };
  document.body.append(dialog);
  dialog.showModal();
  turn(first);
}

/**
 * @param {string} src
 * @param {string} alt
 */
function slide(src, alt) {
  const onerror = () => frame.replaceChildren(h("p", {}, `${alt} could not be loaded.`));
  /** @type {HTMLElement} */
  const frame = h("div", { class: "slide" }, h("img", { loading: "lazy", alt, src, onerror }));
  return frame;
}
