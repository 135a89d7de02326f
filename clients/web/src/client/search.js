import { backoff, URGENT_DOUBLINGS } from "./backoff.js";

// journal/returning-crowd.md says how these waits were chosen. Most last up to twice as long.

/** The survivors need about this long to let one broadcaster's pages in. */
const CROWD_SPREAD_MS = 1500;
/** Before a second dial, if the first may have gone to a server that has frozen too. */
const HEAD_START_MS = 500;
/** Before a second dial, if nothing suggests that. The first is probably waiting in a queue. */
const QUEUE_MS = 2000;
/** For each earlier loss, a silent server has so much longer to speak. */
const OVERLOAD_MS = 1000;
/** A broadcaster's queue is so many times a gateway's. */
const CROWD_FACTOR = 3;
/** A restarted server lets its pages back in within about this long, unless it is a slow one. */
const RETURN_MS = 15_000;
/** After each refusal in a crowd. The first five dials get nearly all past a dead zone in 7 s. */
const REFUSED_MS = [2000, 200, 700, 700, 3000];
/** For each broadcaster that is listed, a watcher waits so long before each dial to a gateway. */
const LAST_RESORT_MS = 10_000;
/** After a dead server, one of so many is next. Those at the end of a list are a last resort. */
const NEAR = 4;

/** A page's list has so many other broadcasters. It tries all before it favours its own. */
const SPARES = 5;

/** @param {number} least */
const upToTwice = (least) => least * (1 + Math.random());

/**
 * How a stream was lost.
 * @typedef {object} Loss
 * @property {string} from its server, or "" if there has been none
 * @property {"closed" | "silent" | "sent away"} how
 * @property {number} earlier how many streams the page had lately lost or doubted
 */

/**
 * Says where and when to dial, from one loss of a stream until a server has answered. A browser
 * sees only that a dial has opened, has failed or is still waiting, so a server's queue looks just
 * like a frozen server. An `urgent` page is one of few, and assumes the worst. Any other may be one
 * of 300,000, and waits unless it has had a sign of freezing.
 */
export class Search {
  #dials = 0;
  #givenUp = 0;
  #refusals = 0;
  /** How many dials had been made when the page's own server last refused. */
  #ownRefusedAt = -1;
  /** Those that have failed, which wait until the rest have. @type {Set<string>} */
  #failed = new Set();
  #turn;
  #gatewayAt;
  #addresses;
  #broadcasters;
  #loss;

  /**
   * @param {string[]} addresses in the order of preference
   * @param {string[]} broadcasters those of them that are no gateways
   * @param {Loss} loss
   */
  constructor(addresses, broadcasters, loss) {
    this.#addresses = addresses;
    this.#broadcasters = broadcasters;
    this.#loss = loss;
    this.#turn = addresses.indexOf(loss.from) + 1;
    this.#gatewayAt = this.#lastResortAt();
  }

  get followsLoss() {
    return this.#loss.from !== "";
  }

  /**
   * The wait before the first dial. A silence soon after other trouble is likely to be an overload,
   * which dials would feed.
   * @param {boolean} urgent
   */
  firstWait(urgent) {
    const { how, earlier } = this.#loss;
    if (urgent) return backoff(1);
    if (how !== "silent") return this.#inCrowd ? Math.random() * CROWD_SPREAD_MS : backoff(1);
    const factor = this.#inCrowd ? CROWD_FACTOR : 1;
    return earlier ? upToTwice(OVERLOAD_MS * factor * earlier) : backoff(1);
  }

  /**
   * Where to dial now, if any address is free.
   * @param {string[]} waiting the addresses that are being dialled
   * @param {boolean} urgent
   * @returns {string | undefined}
   */
  next(waiting, urgent) {
    const { from, how } = this.#loss;
    const sparesGateways = this.#inCrowd && !urgent && performance.now() < this.#gatewayAt;
    const allowed = sparesGateways ? this.#broadcasters : this.#addresses;
    let free = allowed.filter((url) => !waiting.includes(url));
    if (how === "closed" && !urgent && free.includes(from)) {
      if (this.#isTurnOfOwn(allowed.length - 1, waiting.length > 0) || free.length === 1)
        free = [from];
      else free = free.filter((url) => url !== from);
    }
    if (free.length === 0) return undefined;
    this.#dials++;
    if (free.length === 1 && free[0] === from) return from;
    const untried = free.filter((url) => !this.#failed.has(url));
    if (untried.length === 0) this.#failed.clear();
    let url;
    do url = this.#addresses[this.#turn++ % this.#addresses.length];
    while (!(untried.length ? untried : free).includes(url));
    if (!this.#broadcasters.includes(url)) this.#gatewayAt = this.#lastResortAt();
    return url;
  }

  /**
   * How long the dials that are waiting have to themselves.
   * @param {string[]} waiting
   * @param {boolean} urgent
   * @param {boolean} isFull whether one of them must then be given up for the next
   */
  hedgeWait(waiting, urgent, isFull) {
    const { from, how, earlier } = this.#loss;
    // A lone address may be a balancer's, with a frozen gateway behind it.
    const isAlive = how === "closed" && (this.#refusals > 0 || this.#addresses.length > 1);
    if (!urgent && isAlive && waiting.includes(from)) return RETURN_MS * (1 + Math.random() / 2);
    const mayBeFrozen = urgent || !from || (how === "silent" && earlier === 0);
    const factor = this.#inCrowd && !urgent ? CROWD_FACTOR : 1;
    if (mayBeFrozen && !isFull) return upToTwice(HEAD_START_MS * factor);
    const first = mayBeFrozen ? QUEUE_MS : QUEUE_MS * factor * Math.max(1, waiting.length);
    return upToTwice(Math.min(RETURN_MS, first * 2 ** this.#givenUp));
  }

  /** @param {string} url whose dial has been given up */
  gaveUp(url) {
    this.#givenUp++;
    this.#failed.add(url);
  }

  /**
   * A dial has failed, or its stream has closed with no answer. Returns the wait before the next.
   * @param {string} url
   * @param {boolean} urgent
   */
  refused(url, urgent) {
    this.#failed.add(url);
    // Otherwise those who found a server dead would all go on to its neighbour.
    this.#turn += Math.floor(Math.random() * Math.min(this.#addresses.length - 1, NEAR));
    if (url === this.#loss.from) this.#ownRefusedAt = this.#dials;
    const before = this.#refusals++;
    if (urgent) return backoff(Math.min(before + 2, URGENT_DOUBLINGS));
    if (!this.#inCrowd) return backoff(before + 2);
    return upToTwice(REFUSED_MS[Math.min(before, REFUSED_MS.length - 1)]);
  }

  get #inCrowd() {
    return this.#broadcasters.includes(this.#loss.from);
  }

  /**
   * If another server has failed too, all may be restarting. Pages that then go back to their own
   * are spread as they were, whichever opens first, and can resume their TLS sessions.
   * @param {number} others how many there are to try
   * @param {boolean} isHedge whether a dial is waiting at one of them
   */
  #isTurnOfOwn(others, isHedge) {
    if (this.#dials === 1 || (isHedge && this.#ownRefusedAt < this.#dials)) return true;
    const beyond = this.#dials - Math.min(others, SPARES);
    return !isHedge && beyond > 0 && beyond % 4 !== 0;
  }

  #lastResortAt() {
    return performance.now() + upToTwice(LAST_RESORT_MS * this.#broadcasters.length);
  }
}
