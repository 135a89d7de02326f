/** @import { Clock } from "./clock.js" */

/** A gateway writes to a stream that watches something this often, unless it announces a lull. */
const BEAT_MS = 2000;
/** One that is this quiet is pinged. */
const QUIET_MS = 2500;
const SILENCE_MS = 3000;
/** Any stream is pinged this often, for its clock, and so that a hidden tab finds a dead gateway. */
const REST_MS = 60_000;
/** A gateway that has just opened a stream has not frozen, but may be busy with a crowd. */
const FIRST_WORD_MS = 8000;
/** One of that crowd would only join another. */
const PATIENT_FIRST_WORD_MS = 20_000;
/** What has been this long on its way is out of date. */
const LAG_MS = 2000;
/** A message whose time is this far from the clock's has waited, or else the clock is wrong. */
const SKEW_MS = 300;
/** While a command is unanswered, a stream that has been quiet for this long is pinged. */
const PROBE_MS = 100;
/**
 * A server that runs up to this far behind dates a command by what follows it. So only the first
 * probe, which is too soon to make a timely bid late, may follow one within this time.
 */
const HUSH_MS = 500;
/** If it then says nothing for this long, and a round trip, it has faltered. */
const FALTER_MS = 200;
/** A wall clock that gains this much on the stopwatch means that the device has slept. */
const SLEEP_MS = 1000;

/** Judges from one socket's messages whether it is alive and keeping up, and sets the clock. */
export class Liveness {
  /** Whether it has failed a probe, and said nothing since. */
  faltering = false;

  #heardAt = performance.now();
  #pingedAt = this.#heardAt;
  #wallAhead = Date.now() - performance.now();
  #wokeAt = 0;
  /** When the gateway's lull ends. An update ends it sooner. */
  #lullUntil = -Infinity;
  #hushUntil = -Infinity;
  #spoken = false;
  /** Whether nothing has been heard since the last ping. */
  #pinged = false;
  /** When the unanswered pings were sent, oldest first. @type {number[]} */
  #pings = [];
  /** How long the last message that bore its time was on its way. */
  #delay = 0;
  #clock;
  #send;

  /**
   * @param {Clock} clock
   * @param {(message: object) => void} send
   */
  constructor(clock, send) {
    this.#clock = clock;
    this.#send = send;
  }

  /** Whether what arrives has waited long on its way. */
  get lagging() {
    const waited = this.#pings.length ? performance.now() - this.#pings[0] : 0;
    return Math.max(waited, this.#delay) >= LAG_MS;
  }

  /** The `id` for a message that gets a pong. */
  expectPong() {
    this.#pinged = true;
    this.#pingedAt = performance.now();
    this.#pings.push(this.#pingedAt);
    return this.#pingedAt;
  }

  /**
   * Takes any message.
   * @param {{type?: string, id?: number, server_time?: string, sent_at?: number, ms?: number}} message
   */
  hear({ type, id = 0, server_time = "", sent_at, ms = 0 }) {
    const now = (this.#heardAt = performance.now());
    this.#spoken = true;
    this.#pinged = this.faltering = false;
    if (type === "lull") this.#lullUntil = now + ms;
    if (type === "lot" && sent_at) this.#lullUntil = -Infinity;
    if (type === "pong") {
      this.#pings = this.#pings.filter((sent) => sent > id);
      if (now - id < LAG_MS) this.#delay = 0;
      if (id >= this.#wokeAt) this.#clock.sample(id, Date.parse(server_time), now);
    } else if (sent_at && this.#clock.known) {
      this.#delay = this.#clock.now() - sent_at;
      const isOff = Math.abs(this.#delay) > SKEW_MS;
      if (isOff && now - this.#pingedAt >= LAG_MS && now >= this.#hushUntil) this.ping();
    }
  }

  /**
   * Called often. Pings if it is time to, and says whether the socket may be dead.
   * @param {boolean} watching whether the gateway owes it beats
   * @param {() => boolean} isUrgent
   */
  isSilent(watching, isUrgent) {
    const now = performance.now();
    this.#noticeSleep(now);
    const lulled = this.#lullUntil - BEAT_MS > this.#heardAt && !isUrgent();
    const quiet = now - (lulled ? this.#lullUntil - BEAT_MS : this.#heardAt);
    const sincePing = now - this.#pingedAt;
    if (!this.#spoken) return quiet >= (isUrgent() ? FIRST_WORD_MS : PATIENT_FIRST_WORD_MS);
    // A hidden tab's timers are slow, so a long quiet alone shows nothing.
    if (this.#pinged)
      return quiet >= SILENCE_MS && sincePing >= SILENCE_MS - (watching ? QUIET_MS : 0);
    const isDue = sincePing >= REST_MS || (watching && quiet >= QUIET_MS);
    if (isDue && now >= this.#hushUntil) this.ping();
    return false;
  }

  /**
   * Finds out quickly whether the gateway has frozen, for as long as an answer is awaited from it.
   * @param {() => void} onfalter
   * @returns {() => void} ends the wait
   */
  probe(onfalter) {
    this.#hushUntil = performance.now() + HUSH_MS;
    const look = (isFirst = false) => {
      const heardAt = this.#heardAt;
      const now = performance.now();
      if (now - heardAt < PROBE_MS || (!isFirst && now < this.#hushUntil))
        return void (timer = setTimeout(look, PROBE_MS));
      if (!this.#pinged) this.ping();
      timer = setTimeout(() => {
        if (this.#heardAt !== heardAt) return look();
        this.faltering = true;
        onfalter();
      }, FALTER_MS + this.#clock.roundTrip);
    };
    let timer = setTimeout(() => look(true), PROBE_MS);
    return () => clearTimeout(timer);
  }

  /** Sends a ping, and returns its `id`. */
  ping() {
    const id = this.expectPong();
    this.#send({ type: "ping", id });
    return id;
  }

  /** @param {number} now */
  #noticeSleep(now) {
    const before = this.#wallAhead;
    this.#wallAhead = Date.now() - now;
    if (this.#wallAhead - before < SLEEP_MS) return;
    this.#wokeAt = now;
    this.#clock.forget();
    this.ping();
  }
}
