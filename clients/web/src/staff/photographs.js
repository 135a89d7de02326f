import { path, Problem } from "../client/http.js";
import { explain, field, fill, form, h, setText, table } from "../common/dom.js";
import { basedOn } from "../common/revisions.js";
import { count } from "../common/words.js";
import { copiesOf } from "./resize.js";
import { upload } from "./upload.js";

/** @import { Desk } from "./main.js" */
/** @import { Size } from "./resize.js" */

/**
 * @typedef {object} Matches
 * @property {number} [revision]
 * @property {{lot: string, title?: string, names: string[]}[]} lots
 * @property {{name: string, reason: string}[]} unmatched
 * @property {Size[]} sizes
 */

/**
 * Files by their names, each after that of its folder: a catalogue may list one name in two.
 * @typedef {Map<string, File>} Files
 */

/** One resizes while the other sends. */
const SENDERS = 2;
const MAX_FILE_MIB = 500;
const SHOWN_ROWS = 200;
const NESTED = "is in a folder of its own; send each folder by itself";

/** @param {Desk} desk */
export function photographsView(desk) {
  const report = h("div", { class: "stack", role: "status" });
  const choosers = h("fieldset", { class: "stack drop" });
  /** @param {{files: Files, nested: string[]}} chosen */
  const check = async ({ files, nested }) => {
    const names = [...files.keys()];
    /** @type {Matches} */
    const matches = await desk.http.write("POST", `${desk.api}/photographs/match`, { names });
    matches.unmatched.push(...nested.map((name) => ({ name, reason: NESTED })));
    fill(report, plan(desk, files, matches, choosers, report));
  };
  /** @param {unknown} error */
  const refuse = (error) => fill(report, note(explain(error), "bad"));
  /** @param {Event} event */
  const onchange = ({ target }) => {
    const input = /** @type {HTMLInputElement} */ (target);
    const all = [...(input.files ?? [])];
    const isNested = (/** @type {File} */ file) => file.webkitRelativePath.split("/").length > 2;
    const nested = all.filter(isNested).map((file) => file.webkitRelativePath);
    const direct = all.filter((file) => !isNested(file));
    const files = new Map(direct.map((file) => [file.webkitRelativePath || file.name, file]));
    check({ files, nested }).catch(refuse);
    input.value = "";
  };
  fill(
    choosers,
    h("legend", {}, "Drop a folder of photographs here"),
    field("Or choose a folder", h("input", { type: "file", webkitdirectory: true, onchange })),
    field("Or choose files", h("input", { type: "file", multiple: true, onchange })),
  );
  choosers.ondragover = (/** @type {DragEvent} */ event) => {
    event.preventDefault();
    choosers.classList.add("over");
  };
  choosers.ondragleave = () => choosers.classList.remove("over");
  choosers.ondrop = (/** @type {DragEvent} */ event) => {
    event.preventDefault();
    choosers.classList.remove("over");
    if (event.dataTransfer && !choosers.matches(":disabled"))
      dropped(event.dataTransfer).then(check).catch(refuse);
  };
  const hint =
    "Name each file by its lot and its place, as in 27_1.jpg and 27_2.jpg, or as the catalogue's " +
    "Image columns do. A file replaces the photograph of its name. Locations are not published.";
  return [h("section", { class: "card stack" }, h("p", {}, hint), choosers, report)];
}

/**
 * @param {string} text
 * @param {string} tone
 */
function note(text, tone) {
  return h("p", { class: "note", "data-tone": tone }, text);
}

/**
 * @param {string} label
 * @param {string[]} headings
 * @param {string[][]} rows
 */
function excerpt(label, headings, rows) {
  return [
    rows.length > 0 && table(label, headings, rows.slice(0, SHOWN_ROWS)),
    rows.length > SHOWN_ROWS && h("p", { class: "quiet" }, `And ${rows.length - SHOWN_ROWS} more.`),
  ];
}

/**
 * The files that were dropped, and those directly in any folder that was.
 * @param {DataTransfer} transfer
 */
async function dropped(transfer) {
  const items = [...transfer.items].map((item) => ({
    entry: item.webkitGetAsEntry(),
    file: item.getAsFile(),
  }));
  /** @type {{files: Files, nested: string[]}} */
  const found = { files: new Map(), nested: [] };
  for (const { entry, file } of items) {
    if (!entry?.isDirectory) {
      if (file) found.files.set(file.name, file);
      continue;
    }
    const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
    /** @type {() => Promise<FileSystemEntry[]>} */
    const more = () => new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    for (let batch = await more(); batch.length; batch = await more())
      for (const child of /** @type {FileSystemFileEntry[]} */ (batch))
        if (child.isDirectory) found.nested.push(child.name);
        else
          found.files.set(
            `${entry.name}/${child.name}`,
            await new Promise((resolve, reject) => child.file(resolve, reject)),
          );
  }
  return found;
}

/**
 * Shows each file's lot, and sends them once staff agree.
 * @param {Desk} desk
 * @param {Files} files
 * @param {Matches} matches
 * @param {HTMLFieldSetElement} choosers
 * @param {HTMLElement} report
 */
function plan(desk, files, matches, choosers, report) {
  const total = matches.lots.reduce((sum, { names }) => sum + names.length, 0);
  const sameGoods = h("input", { type: "checkbox" });
  const [bar, words] = [h("progress", { max: total, value: 0 }), h("span", { class: "quiet" })];
  const meter = h("label", { class: "meter", hidden: true, "aria-live": "off" }, bar, words);
  const left = matches.unmatched.map(({ name, reason }) => [name, explain(reason)]);
  const act = async () => {
    let done = 0;
    const onfile = () =>
      setText(words, `${(bar.value = ++done)} of ${total}. Keep this page open.`);
    meter.hidden = false;
    choosers.disabled = true;
    try {
      const { saved, faults } = await send(desk, files, matches, sameGoods.checked, onfile);
      const failed = faults.length ? `, with ${count(faults.length, "failure")}` : "";
      fill(
        report,
        note(`Saved the photographs of ${count(saved, "lot")}${failed}.`, failed ? "bad" : "good"),
        excerpt("Left out", ["Left out", "Why"], [...faults, ...left]),
      );
    } finally {
      meter.hidden = true;
      choosers.disabled = false;
    }
  };
  const summary = `Found ${count(total, "photograph")} for ${count(matches.lots.length, "lot")}`;
  const rest = left.length ? `, and ${count(left.length, "unmatched file")}` : "";
  const rows = matches.lots.map(({ lot, title = "", names }) => [lot, title, names.join(", ")]);
  return [
    note(`${summary}${rest}.`, total && !rest ? "good" : "pending"),
    total > 0 &&
      form(
        act,
        h(
          "label",
          { class: "check" },
          sameGoods,
          " Where a lot has bids, these show the same goods",
        ),
        h("button", { class: "primary" }, `Add ${count(total, "photograph")}`),
        meter,
      ),
    ...excerpt("Unmatched files", ["Unmatched", "Why"], left),
    ...excerpt("Matched files", ["Lot", "Title", "Files"], rows),
  ];
}

/**
 * A bad file or a lot's refusal is noted, and any other failure ends the upload.
 * @param {Desk} desk
 * @param {Files} files
 * @param {Matches} matches
 * @param {boolean} sameGoods
 * @param {() => void} onfile
 */
async function send(desk, files, { revision, lots, sizes }, sameGoods, onfile) {
  const waiting = [...lots];
  /** @type {{saved: number, faults: string[][]}} */
  const outcome = { saved: 0, faults: [] };
  const sender = async () => {
    for (let next = waiting.shift(); next; next = waiting.shift()) {
      const { lot, names } = next;
      const photographs = [];
      for (const name of names) {
        try {
          const sha256 = await store(desk, /** @type {File} */ (files.get(name)), sizes);
          photographs.push({ name, sha256 });
        } catch (error) {
          if (error instanceof Problem) throw error;
          outcome.faults.push([name, explain(error)]);
        }
        onfile();
      }
      if (!photographs.length) continue;
      const target = `${desk.api}${path`/lots/${lot}`}/photographs?same_goods=${sameGoods}`;
      try {
        await desk.http.write("POST", basedOn(target, revision), { photographs });
        outcome.saved++;
      } catch (error) {
        outcome.faults.push([`Lot ${lot}`, explain(error)]);
      }
    }
  };
  await Promise.all(Array.from({ length: SENDERS }, sender)).finally(() => waiting.splice(0));
  return outcome;
}

/**
 * Sends a file's copies unless the house has them, and gives its hash.
 * @param {Desk} desk
 * @param {File} file
 * @param {Size[]} sizes
 */
async function store({ http, api }, file, sizes) {
  if (file.size > MAX_FILE_MIB * 2 ** 20)
    throw new Error(`is over ${MAX_FILE_MIB} MiB; export it as JPEG`);
  const digest = new Uint8Array(await crypto.subtle.digest("SHA-256", await file.arrayBuffer()));
  const sha256 = Array.from(digest, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const target = `${api}/photographs/${sha256}`;
  if ((await http.get(target)).stored) return sha256;
  for (const [i, copy] of (await copiesOf(file, sizes)).entries()) {
    const { ok, answer } = await upload(http, `${target}/${sizes[i].size}`, copy, () => {});
    if (!ok) throw new Problem(answer);
  }
  return sha256;
}
