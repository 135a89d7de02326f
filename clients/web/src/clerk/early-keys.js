/**
 * Listens while the console loads. Returns a function that stops, and gives the keys that went
 * nowhere since the last Escape.
 */
export function noteEarlyKeys() {
  /** @type {KeyboardEvent[]} */
  let keys = [];
  /** @param {KeyboardEvent} event */
  const note = (event) => {
    if (event.key === "Escape") keys = [];
    else if (event.target === document.body) keys.push(event);
  };
  addEventListener("keydown", note);
  return () => {
    removeEventListener("keydown", note);
    return keys;
  };
}
