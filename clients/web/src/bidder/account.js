import { Problem } from "../client/http.js";
import { admission } from "../common/admission.js";
import { ask, badge, explain, fill, h } from "../common/dom.js";
import { coalesced, signInOf } from "../common/page.js";
import { acceptancePrompt } from "./conditions.js";
import { editProfile } from "./profile.js";
import { pollAtTheOwnersPace } from "./paced-polls.js";
import { Registering } from "./registering.js";
import { signUpForm } from "./sign-up.js";

/** @import { Registration } from "../client/types.js" */
/** @import { Room } from "./main.js" */
/** @import { Visitor } from "./sign-in.js" */

/** No stream tells of what staff do to a registration. */
const POLL_MS = 60_000;

/** The bidder's registration, and whatever stands between them and bidding. */
export class Account {
  summary = h("span", { class: "account" });
  obstacle = h("div", { class: "obstacle" });
  refresh = coalesced(() => this.#fetch());
  /** @type {(error: unknown) => void} */
  onunsaved = () => {};
  /** Called after the bidder has taken a step, whose form has gone with the focus in it. */
  onstep = () => {};

  /** Undefined until it is known. @type {Registration | null | undefined} */
  #registration;
  #step = "";
  #conditions = 0;
  /** Whether someone whose link failed has said that the device's earlier sign-in is theirs. */
  #owned = false;
  #signOut = h("button", { class: "small", onclick: () => this.#askToSignOut() }, "Sign out");
  #details = h("button", { class: "small", onclick: () => this.#editDetails() }, "Details");
  #registering;
  #room;
  #visitor;

  /**
   * @param {Room} room
   * @param {Visitor} visitor
   */
  constructor(room, visitor) {
    this.#room = room;
    this.#visitor = visitor;
    this.#registering = new Registering(room, (error) => this.onunsaved(error));
    const isBarred = () =>
      this.#registration
        ? admission(this.#registration) !== "approved"
        : this.#step === "unregistered" && !document.hidden;
    pollAtTheOwnersPace(() => isBarred() && this.refresh());
    // A crowd's polls would be most of the reads in a storm. No two in a row are left out.
    let skipped = false;
    setInterval(() => {
      skipped = room.stream.hot && !skipped;
      if (!skipped && !document.hidden && !room.stream.defersReads) this.refresh();
    }, POLL_MS);
    this.#draw();
  }

  get paddle() {
    return this.#registration?.paddle;
  }

  get mayBid() {
    return this.#step === "approved";
  }

  /** Whether the obstacle matters even where there is nothing to bid on. */
  get isUrgent() {
    const failed = this.#step === "anonymous" && Boolean(this.#visitor.fault);
    return failed || this.#step === "doubtful";
  }

  /**
   * Takes the registration that came with the bidder's list. That may have been read before the
   * form was answered, and a ledger of 0.6.0 gives none.
   * @param {Registration | null} [listed]
   */
  take(listed) {
    const needsForm = this.#registration === undefined && this.#registering.hasProfile;
    if (listed === undefined || (!listed && (this.#registration || needsForm)))
      return void this.refresh();
    this.#registration = listed;
    this.#draw();
  }

  /** Call when the sale has changed. */
  followConditions() {
    if (this.#conditions !== (this.#room.sale.conditions_version ?? 0)) this.#draw();
  }

  #editDetails() {
    editProfile(this.#room.http).catch((error) => alert(explain(error)));
  }

  #askToSignOut() {
    const again = signInOf(this.#room.sale.house) ? "to sign in" : "a new sign-in link";
    const waiting = this.#room.outbox.pending.length > 0;
    const notes = [
      `This signs you out of every sale on this website, and gives up any bid that is still waiting in another. Your saved bids and maximums stand. To bid again, you will need ${again}.`,
      waiting && "A bid that is still waiting will not be sent again, but may have arrived.",
    ].map((note) => note && h("p", {}, note));
    ask("Sign out of this device", notes, "Sign out", this.#visitor.signOut);
  }

  async #fetch() {
    if (!this.#room.me) return;
    const before = this.#registration;
    const read = await this.#room.http.get(this.#registering.target).catch((error) => {
      if (error instanceof Problem && error.status === 404) return this.#registering.prepare();
      throw error;
    });
    // The form may have been answered meanwhile.
    if (this.#registration === before) this.#registration = read;
    this.#draw();
  }

  #draw() {
    const { me, sale, money } = this.#room;
    const { name, paddle, limit } = this.#registration ?? {};
    const status = this.#registration && admission(this.#registration);
    const { hasProfile } = this.#registering;
    money.buyerClass = this.#registration?.buyer_class;
    fill(
      this.summary,
      h("span", { class: "who" }, me ? (name ?? (hasProfile ? "Signed in" : me.name)) : "Watching"),
      limit !== undefined && h("span", { class: "limit" }, `Limit ${money.short(limit)}`),
      status === "approved" && badge(`Paddle ${paddle}`, "open"),
      hasProfile && this.#details,
      me && this.#signOut,
    );
    const unlisted = this.#registration === undefined ? "unknown" : "unregistered";
    // The house knows nothing of someone who signed themselves up, so it asks even in an open sale.
    const admitted =
      status ?? (sale.registration === "open" && !hasProfile ? "approved" : unlisted);
    this.#conditions = sale.conditions_version ?? 0;
    const unaccepted = this.#conditions > (this.#registration?.accepted_conditions ?? 0);
    const accepting = this.#registration === undefined ? "unknown" : "conditions";
    const due = unaccepted && ["approved", "pending"].includes(admitted) ? accepting : admitted;
    const signedIn = this.#visitor.fault && !this.#owned ? "doubtful" : due;
    const step = me ? signedIn : "anonymous";
    // Drawing the same step again would empty a half-filled form.
    if (step !== this.#step || step === "doubtful") fill(this.obstacle, this.#prompt(step));
    this.#step = step;
  }

  /**
   * The link may have been another person's, who must not bid in this account unawares.
   * @param {string} fault
   */
  #askWhose(fault) {
    const name = this.#registration?.name ?? this.#room.me?.name;
    const onclick = () => {
      this.#owned = true;
      this.#draw();
    };
    const words = `${fault} This device is still signed in as ${name}. If that is not you, sign out.`;
    return [
      h("p", { class: "note", role: "alert", "data-tone": "pending" }, words),
      h("button", { onclick }, `Continue as ${name}`),
    ];
  }

  /** @param {string} step */
  #prompt(step) {
    const { fault } = this.#visitor;
    if (step === "doubtful") return this.#askWhose(fault);
    const offered = signInOf(this.#room.sale.house);
    if (offered && step === "anonymous") {
      const note = h("p", { class: "note", role: "status", "data-tone": step }, fault);
      return [fault && note, signUpForm(this.#room, offered.method)];
    }
    /** @type {Record<string, string>} */
    const notes = {
      anonymous: fault
        ? `${fault} To bid, ask the auction house for a new one.`
        : "You are watching. To bid, open the sign-in link from the auction house.",
      pending: "Your registration is waiting for the auction house's approval.",
      declined: "The auction house has declined your registration for this sale.",
      barred: "The auction house is not accepting bids from you.",
    };
    if (step in notes)
      return h("p", { class: "note", role: "status", "data-tone": step }, notes[step]);
    /** @param {Registration} registration */
    const done = (registration) => {
      this.#registration = registration;
      this.#draw();
      // Nothing else can take the focus until the step's dialog has closed.
      setTimeout(this.onstep);
    };
    if (step === "conditions")
      return acceptancePrompt(this.#room, Boolean(this.#registration?.accepted_conditions), done);
    return step === "unregistered" ? this.#registering.form(done) : null;
  }
}
