import { field, fill, h, select } from "../common/dom.js";

/**
 * A column, or a row above the header, that the gateway will not read until it is told what it is.
 * @typedef {object} Question
 * @property {string} name
 * @property {string} [example]
 * @property {string | null} [field] what it is taken for, if another column is too
 * @property {string[]} choices
 * @property {string} [answer]
 */

const SKIP = "skip";
const ASK = "ask";
const POSITION = /^(column [A-Z]+|row \d+)$/;

/** The fields whose text anyone can read, and which a dry run does not show for a new lot. */
const PUBLIC = ["Description", "Condition", "Attribute", "Saleroom Notice", "Image"];

/**
 * Asks what a file's unknown columns are. This browser keeps the answers for the house's next file.
 * One that publishes a column is only offered again, beside an example from that file.
 * @param {string} scope the house and the kind of file
 * @param {() => void} check checks the file again
 */
export function columnChoices(scope, check) {
  const storageKey = `gavel.columns.${scope}`;
  const element = h("div", { class: "stack" });
  const remember = h("input", { type: "checkbox", checked: true });
  /** @type {Map<string, {question: Question, choice: HTMLSelectElement}>} */
  const asked = new Map();

  /** Earlier answers that publish a column. @type {Question[]} */
  let offered = [];

  const skipTheRest = () => {
    for (const { choice } of asked.values()) if (choice.value === ASK) choice.value = SKIP;
    check();
  };
  const skipper = h("button", { type: "button", onclick: skipTheRest }, "Leave out the rest");

  /** @param {Question[]} questions */
  const ask = (questions) => {
    for (const question of questions) {
      const earlier = offered.find(({ name }) => name === question.name);
      asked.set(question.name, { question, choice: menu({ ...earlier, ...question }) });
    }
    skipper.hidden = ![...asked.values()].some(({ choice }) => choice.value === ASK);
    element.hidden = asked.size === 0;
    if (questions.length === 0) return;
    const fields = [...asked.values()].map(({ question: { name, example }, choice }) =>
      field(name, choice, example && `Such as: ${example}`),
    );
    fill(
      element,
      h("p", {}, "Say what each of these holds, and then check the file."),
      h("div", { class: "fields" }, fields),
      h("label", { class: "check" }, remember, " Remember this for the house's next file"),
      h("div", {}, skipper),
    );
  };
  const answers = () =>
    [...asked.values()]
      .map(({ question, choice }) => ({ ...question, answer: choice.value }))
      .filter(({ answer }) => answer !== ASK);
  const parameters = () =>
    answers().map(({ name, answer }) =>
      answer === SKIP ? ["skip", name] : ["map", `${name}:${answer}`],
    );

  /** Returns what keeps the present answers. A place, or a rival column, holds for one file only. */
  const keeper = () => {
    const lasting = answers()
      .filter(({ name, field }) => !field && !POSITION.test(name))
      .map(({ name, choices, answer }) => ({ name, choices, answer }));
    const unasked = offered.filter(({ name }) => !asked.has(name));
    return remember.checked ? () => save(storageKey, [...lasting, ...unasked]) : () => {};
  };
  const reset = () => {
    asked.clear();
    const kept = load(storageKey);
    offered = kept.filter(({ answer = "" }) => PUBLIC.includes(answer));
    ask(kept.filter((question) => !offered.includes(question)));
  };
  reset();
  return { element, ask, parameters, keeper, reset };
}

/** @param {string} choice */
function label(choice) {
  if (choice === "Metadata") return "Metadata (staff only)";
  return PUBLIC.includes(choice) ? `${choice} (public)` : choice;
}

/** @param {Question} question */
function menu({ choices, field, answer }) {
  const fields = Object.fromEntries(choices.map((choice) => [choice, label(choice)]));
  return select({ [ASK]: "Choose…", [SKIP]: "Leave it out", ...fields }, answer ?? field ?? ASK);
}

/**
 * @param {string} key
 * @returns {Question[]}
 */
function load(key) {
  try {
    return JSON.parse(localStorage.getItem(key) ?? "[]");
  } catch {
    return [];
  }
}

/**
 * @param {string} key
 * @param {Question[]} answered
 */
function save(key, answered) {
  try {
    localStorage.setItem(key, JSON.stringify(answered));
  } catch {
    // A browser that stores nothing asks again.
  }
}
