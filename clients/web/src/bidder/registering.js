import { path } from "../client/http.js";
import { field, finalForm, h } from "../common/dom.js";
import { introduced, signInOf } from "../common/page.js";
import { detailsFields, NO_PROFILE, readProfile, saveProfile } from "./profile.js";

/** @import { Contact, Profile, Registration } from "../client/types.js" */
/** @import { Room } from "./main.js" */

/** The profile's ledgers are not the sale's, and must not keep anyone from bidding. */
const PROFILE_MS = 3000;

/** How a bidder registers for the sale: from their profile, if they are signed in to the house. */
export class Registering {
  /** @type {Profile | undefined} */
  #profile;
  #room;
  #onunsaved;

  /**
   * @param {Room} room
   * @param {(error: unknown) => void} onunsaved if the bidder is registered, but not their details
   */
  constructor(room, onunsaved) {
    this.#onunsaved = onunsaved;
    this.#room = room;
    this.target = path`/v1/sales/${room.sale.sale}/my/registration`;
    this.hasProfile = Boolean(room.me && !room.me.sale && signInOf(room.sale.house));
  }

  /**
   * Readies the form. Someone who has just signed in here, with a known name and email, needs none.
   * @returns {Promise<Registration | null>}
   */
  async prepare() {
    if (!this.hasProfile || this.#profile) return null;
    const late = new Promise((resolve) => setTimeout(resolve, PROFILE_MS, NO_PROFILE));
    this.#profile = await Promise.race([
      readProfile(this.#room.http).catch(() => NO_PROFILE),
      late,
    ]);
    const known = this.#known;
    if (!introduced.person || !known.name || !known.email) return null;
    // The form then shows what was wrong.
    return this.#register(known).catch(() => null);
  }

  /** @returns {Contact} */
  get #known() {
    const { name, email, telephone, address } = this.#profile ?? NO_PROFILE;
    const { person } = introduced;
    return {
      name: name ?? person?.name ?? null,
      email: email ?? person?.email ?? null,
      telephone,
      address,
    };
  }

  /** @param {(registration: Registration) => void} done */
  form(done) {
    const button = h("button", { class: "primary" }, "Register to bid");
    if (this.hasProfile) {
      const { fields, read } = detailsFields(this.#known);
      return finalForm(() => this.#register(read()).then(done), [...fields, button]);
    }
    const name = h("input", { required: true, autocomplete: "name" });
    const email = h("input", { type: "email", autocomplete: "email" });
    const register = () => this.#send({ name: name.value, email: email.value }).then(done);
    return finalForm(register, [field("Name", name), field("Email", email), button]);
  }

  /** @param {Contact} details */
  async #register(details) {
    const registration = await this.#send({ name: details.name, email: details.email });
    saveProfile(this.#room.http, this.#profile ?? NO_PROFILE, details).catch(this.#onunsaved);
    return registration;
  }

  /**
   * @param {Pick<Contact, "name" | "email">} body
   * @returns {Promise<Registration>}
   */
  #send(body) {
    return this.#room.http.write("PUT", this.target, body);
  }
}
