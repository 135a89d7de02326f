import { Problem } from "../client/http.js";

/** @import { Http } from "../client/http.js" */

/** How often a save starts again because someone else saved other fields at the same instant. */
const TRIES = 3;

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

/** @param {unknown} error */
export function isOvertaken(error) {
  return error instanceof Problem && error.code === "edited_meanwhile";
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

/**
 * Saves some fields of a record, unless one of them has changed since it was shown.
 * @param {{http: Http, api: string}} sale
 * @param {string} target reads and writes the record
 * @param {Record<string, any>} shown
 * @param {string[]} fields
 * @param {(now: any) => object} body
 */
export async function saveFields({ http, api }, target, shown, fields, body) {
  for (let tries = 1; ; tries++) {
    const { revision } = await http.get(`${api}/summary`);
    const now = await http.get(target);
    const changed = fields.filter(
      (name) => JSON.stringify(now[name]) !== JSON.stringify(shown[name]),
    );
    if (changed.length) throw new Clash(changed, now);
    try {
      return await http.write("PUT", basedOn(target, revision), body(now));
    } catch (error) {
      if (!isOvertaken(error) || tries === TRIES) throw error;
    }
  }
}
