import { inPlainWords } from "./plain-words.js";

/** @typedef {Node | string | number | false | null | undefined} Child */

/**
 * Builds an element. Strings become text nodes, never markup. An attribute named `onEVENT` is a
 * listener, and one that is false or absent is left out.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number | boolean | null | undefined | ((event: any) => unknown)>} attributes
 * @param {(Child | Child[])[]} children
 */
export function h(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice(2), value);
    else if (value === true) element.setAttribute(name, "");
    else if (value || value === 0 || value === "") element.setAttribute(name, `${value}`);
  }
  fill(element, ...children);
  return element;
}

/**
 * Replaces an element's children.
 * @param {Element} element
 * @param {(Child | Child[])[]} children
 */
export function fill(element, ...children) {
  const shown = children.flat().filter((child) => child || child === 0);
  element.replaceChildren(...shown.map((child) => (child instanceof Node ? child : `${child}`)));
}

/**
 * Leaves unchanged text alone, so that selections survive and screen readers stay quiet.
 * @param {Element} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** A tap or key that falls this soon after the screen has changed was on its way before. */
export const REACTION_MS = 400;

/** An Enter that is held down would go on to press whatever has the focus next. */
export function ignoreHeldEnter() {
  /** @param {KeyboardEvent} event */
  const ignore = (event) => {
    if (event.repeat && event.key === "Enter" && !(event.target instanceof HTMLTextAreaElement))
      event.preventDefault();
  };
  addEventListener("keydown", ignore, { capture: true });
}

/** The second click of a double one would fall on whatever the first has put in its place. */
export function ignoreDoubleClicks(onignore = () => {}) {
  /** @param {MouseEvent} event */
  const ignore = (event) => {
    if (event.detail < 2 || !(event.target instanceof Element && event.target.closest("button")))
      return;
    event.preventDefault();
    event.stopPropagation();
    onignore();
  };
  addEventListener("click", ignore, { capture: true });
}

/**
 * A control with its label.
 * @param {string | HTMLElement} label
 * @param {HTMLElement} control
 * @param {string} [hint]
 */
export function field(label, control, hint) {
  return h(
    "label",
    { class: "field" },
    h("span", {}, label),
    control,
    hint && h("small", {}, hint),
  );
}

/**
 * @param {Record<string, string>} options labels, by value
 * @param {string} [chosen]
 */
export function select(options, chosen) {
  const items = Object.entries(options);
  return h(
    "select",
    {},
    items.map(([value, label]) => h("option", { value, selected: value === chosen }, label)),
  );
}

/**
 * A heading that starts with ">" marks a column of numbers.
 * @param {string} label
 * @param {string[]} headings
 * @param {(Child | Child[])[][]} rows
 * @param {Child[]} [footer]
 */
export function table(label, headings, rows, footer) {
  const labels = headings.map((heading) => heading.replace(/^>/, ""));
  const align = headings.map((heading) => heading.startsWith(">") && "number");
  /** @param {(Child | Child[])[]} cells */
  const row = (cells) =>
    h(
      "tr",
      {},
      cells.map((cell, i) => h("td", { class: align[i], "data-label": labels[i] }, cell)),
    );
  const head = labels.map((text, i) => h("th", { scope: "col", class: align[i] }, text));
  return h(
    "div",
    { class: "table", role: "region", "aria-label": label, tabindex: 0 },
    h(
      "table",
      {},
      h("thead", {}, h("tr", {}, head)),
      h("tbody", {}, rows.map(row)),
      footer && h("tfoot", {}, row(footer)),
    ),
  );
}

/**
 * @param {string} text
 * @param {string} tone a status or standing, which the style sheet colours
 */
export function badge(text, tone = text) {
  return h("span", { class: "badge", "data-tone": tone }, text);
}

/**
 * The words of anything thrown, as a sentence.
 * @param {unknown} error
 */
export function explain(error) {
  const text = inPlainWords(error instanceof Error ? error.message : `${error}`);
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

/** The event that a form gets when its action has failed. */
export const FAULT = "fault";

/**
 * A form that shows whatever its action throws, and is not submitted twice at once.
 * @param {() => unknown} action
 * @param {(Child | Child[])[]} children
 */
export function form(action, ...children) {
  const fault = h("p", { class: "fault", role: "alert" });
  const element = h("form", {}, ...children, fault);
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy === "true") return;
    element.ariaBusy = "true";
    fault.textContent = "";
    try {
      await action();
    } catch (error) {
      fault.textContent = explain(error);
      fault.scrollIntoView({ block: "nearest" });
      element.dispatchEvent(new Event(FAULT));
    }
    element.ariaBusy = "false";
  };
  return element;
}

/**
 * A form that leaves the page once its action has succeeded. A change made during the wait would
 * seem to have been saved, so it is undone, and the note says why.
 * @param {() => unknown} action
 * @param {(Child | Child[])[]} children
 */
export function finalForm(action, children, tooLate = pendingNote()) {
  const act = async () => {
    /** @type {NodeListOf<HTMLInputElement>} */
    const controls = element.querySelectorAll("input, select, textarea");
    const sent = new Map([...controls].map((control) => [control, control.value]));
    element.oninput = () => {
      for (const [control, value] of sent) if (control.value !== value) control.value = value;
      setText(tooLate, "It is too late to change this. Waiting for the answer…");
    };
    try {
      await action();
    } finally {
      element.oninput = null;
      setText(tooLate, "");
    }
  };
  const element = form(act, ...children, tooLate);
  return element;
}

function pendingNote() {
  return h("p", { class: "note", role: "status", "data-tone": "pending" });
}

/**
 * Asks in a modal dialog, which closes once the action has succeeded. A request that has been sent
 * cannot be called back, so until the action ends the dialog stays open, and says why.
 * @param {string} title
 * @param {(Child | Child[])[]} body
 * @param {string} verb the confirming button's label
 * @param {(dialog: HTMLDialogElement) => unknown} action
 * @param {{cancellable?: boolean}} options for an action that sends nothing once the dialog has closed
 */
export function ask(title, body, verb, action, { cancellable = false } = {}) {
  const dialog = h("dialog", { "aria-label": title });
  const tooLate = pendingNote();
  let acting = false;
  const dismiss = () => {
    if (!dialog.isConnected) return;
    dialog.close();
    dialog.remove();
    // Chromium gives a box back the focus but not the caret, so what is typed would go nowhere.
    const focused = document.activeElement;
    if (!(focused instanceof HTMLInputElement)) return;
    focused.blur();
    focused.focus({ preventScroll: true });
  };
  /** @param {Event} event */
  const cancel = (event) => {
    event.preventDefault();
    if (acting) setText(tooLate, "It is too late to cancel. Waiting for the answer…");
    else dismiss();
  };
  dialog.oncancel = cancel;
  dialog.onclose = () => (acting ? dialog.showModal() : dismiss());
  dialog.onkeydown = (event) => {
    // A browser lets a page refuse only the first of two cancel events in a row.
    if (acting && event.key === "Escape") cancel(event);
  };
  const confirm = async () => {
    acting = !cancellable;
    try {
      await action(dialog);
    } finally {
      acting = false;
    }
    dismiss();
  };
  const buttons = h(
    "div",
    { class: "buttons" },
    h(
      "button",
      { type: "button", onclick: cancel },
      verb.startsWith("Cancel") ? "Go back" : "Cancel",
    ),
    h("button", { class: "primary" }, verb),
  );
  dialog.append(finalForm(confirm, [h("h2", {}, title), ...body, buttons], tooLate));
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}
