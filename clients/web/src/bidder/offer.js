import { REACTION_MS } from "../common/dom.js";

/** Two presses this close in time and place may be one double tap, whatever the first did. */
const DOUBLE_TAP_MS = 1000;
const FINGER_PX = 48;
/** Where a key or an assistive device presses. */
const NOWHERE = { clientX: -1e4, clientY: -1e4 };

/** The page's latest press: when it began, and whether it merely repeats the one before. */
const press = { at: 0, isRepeat: false };

/** Call once, before any `Offer` is pressed. */
export function watchPresses() {
  /** @type {number | undefined} */
  let downAt;
  /** @type {{at: number, clientX: number, clientY: number} | undefined} */
  let last;
  addEventListener("pointerdown", () => (downAt = performance.now()), true);
  /** @param {KeyboardEvent} event */
  const noteKey = ({ key, repeat }) => {
    if (key !== "Enter" && key !== " ") downAt = last = undefined;
    else if (!repeat) downAt = performance.now();
  };
  addEventListener("keydown", noteKey, true);
  /** @param {MouseEvent} event */
  const noteClick = (event) => {
    const { clientX, clientY } = event.detail ? event : NOWHERE;
    // Assistive devices click with no press.
    press.at = downAt ?? performance.now();
    const isNear = last && Math.hypot(clientX - last.clientX, clientY - last.clientY) < FINGER_PX;
    press.isRepeat =
      event.detail > 1 || Boolean(last && isNear && press.at - last.at < DOUBLE_TAP_MS);
    [downAt, last] = [undefined, { at: performance.now(), clientX, clientY }];
  };
  addEventListener("click", noteClick, true);
}

/**
 * What a button that binds the bidder is offering. A press takes it only if the press is a new one, and the
 * offer had been there long enough to be seen when the finger came down.
 */
export class Offer {
  #what = "";
  #since = 0;

  /** @param {unknown} what all that the bidder must have had time to see */
  show(what) {
    const now = JSON.stringify(what);
    if (now !== this.#what) [this.#what, this.#since] = [now, performance.now()];
  }

  /** Whether the press that is being handled takes it. */
  get isTaken() {
    return !press.isRepeat && press.at - this.#since >= REACTION_MS;
  }
}

/** Someone who taps this often for one lot may not notice that the next has taken its place. */
const RUN_MS = 3000;

/** The taps on a button that follows a sale from lot to lot. */
export class RunOfTaps {
  /** @type {{lot: string | undefined, at: number} | undefined} */
  #last;

  /**
   * Notes a tap, and returns whether it goes on with a run that was for another lot.
   * @param {string | undefined} lot
   */
  tap(lot) {
    const last = this.#last;
    this.#last = { lot, at: performance.now() };
    return last !== undefined && last.lot !== lot && this.#last.at - last.at < RUN_MS;
  }
}
