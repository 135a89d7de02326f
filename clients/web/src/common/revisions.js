import { leavesDoubt, Problem } from "../client/http.js";

/** @import { Http } from "../client/http.js" */
/** @import { Sale } from "../client/types.js" */

/** How often a save starts again because someone else saved other fields at the same instant. */
const TRIES = 3;

const UNITS = /** @type {const} */ (["currency", "time_zone", "kind"]);

/**
 * A write's target, naming the revision of the sale that it was based on. A cluster that is still
 * being upgraded has none.
 * @param {string} target
 * @param {number | undefined} revision
 */
export function basedOn(target, revision) {
  if (revision === undefined) return target;
  return `${target}${target.includes("?") ? "&" : "?"}based_on=${revision}`;
}

/**
 * The sale's newest revision, provided that what is typed on this page still means the same.
 * @param {{http: Http, api: string, sale?: Sale}} page with the sale as it was drawn
 */
export async function newestRevision({ http, api, sale }) {
  const now = await http.get(`${api}/summary`);
  const changed = UNITS.find((unit) => sale && sale[unit] !== now.sale[unit]);
  if (!changed) return now.revision;
  const name = changed.replace("_", " ");
  throw new Error(`Nothing was saved: the sale's ${name} has changed. Reload this page`);
}

/** @param {unknown} error */
export function isOvertaken(error) {
  return error instanceof Problem && error.code === "edited_meanwhile";
}

/**
 * Whether a save that failed like this may have been done. Its fields then count as edited even if
 * they are typed back, or a correction would not be sent.
 * @param {unknown} error
 */
export function mayBeSaved(error) {
  return error instanceof Problem && (leavesDoubt(error) || Boolean(error.body.inDoubt));
}

/**
 * Guards the saves of a dialog that sends only what was edited. After a save in doubt nobody knows
 * what counts as an edit, so only the same edits may be sent again.
 * @param {() => Promise<void>} redraw the view from which the dialog is opened
 * @returns {(edits: object, save: () => Promise<unknown>) => Promise<unknown>}
 */
export function doubtGuard(redraw) {
  let inDoubt = "";
  return async (edits, save) => {
    const sent = JSON.stringify(edits);
    if (inDoubt && sent !== inDoubt) {
      await redraw();
      throw new Error("Not saved: the last save may have been done. Cancel, and press Edit again");
    }
    return save().catch((error) => {
      if (mayBeSaved(error)) inDoubt = sent;
      throw error;
    });
  };
}

/** Says that fields which were to be saved no longer have the values that the page showed. */
export class Clash extends Error {
  /**
   * @param {string[]} fields
   * @param {any} now the whole record
   */
  constructor(fields, now) {
    const names = fields.map((name) => name.replace(/_(ms|bps)$/, "").replaceAll("_", " "));
    super(`Not saved: another request has changed the ${names.join(" and the ")} meanwhile`);
    this.fields = fields;
    this.now = now;
  }
}

/** @type {(a: unknown, b: unknown) => boolean} */
const isSame = (a, b) => JSON.stringify(a) === JSON.stringify(b);

/**
 * Saves some fields of a record, unless one of them has changed since it was shown.
 * @param {{http: Http, api: string, sale?: Sale}} page
 * @param {string} target reads and writes the record
 * @param {Record<string, any>} shown
 * @param {string[]} fields
 * @param {Record<string, any>} edits
 * @param {(now: any) => object} [kept] what else must be sent, from the record as it is now
 */
export function saveFields(page, target, shown, fields, edits, kept) {
  return unlessChanged(page, target, shown, fields, edits, (revision, now) =>
    page.http.write("PUT", basedOn(target, revision), { ...kept?.(now), ...edits }),
  );
}

/**
 * Makes a write, based on the newest revision, unless one of these fields has changed since it was shown.
 * @param {{http: Http, api: string, sale?: Sale}} page
 * @param {string} target reads the record
 * @param {Record<string, any>} shown
 * @param {string[]} fields
 * @param {Record<string, any>} edits
 * @param {(revision: number | undefined, now: any) => Promise<any>} write
 */
export async function unlessChanged(page, target, shown, fields, edits, write) {
  const { http } = page;
  for (let tries = 1; ; tries++) {
    const revision = await newestRevision(page);
    const now = await http.get(target);
    /** An earlier try, whose answer was lost, may have saved it. @param {string} name */
    const isAsWanted = (name) =>
      edits[`clear_${name}`]
        ? (now[name] ?? null) === null
        : name in edits && isSame(now[name], edits[name]);
    const changed = fields.filter((name) => !isSame(now[name], shown[name]) && !isAsWanted(name));
    if (changed.length) throw new Clash(changed, now);
    try {
      return await write(revision, now);
    } catch (error) {
      if (!isOvertaken(error) || tries === TRIES) throw error;
    }
  }
}
