import { path } from "../client/http.js";
import { CURRENT, Stream } from "../client/stream.js";
import { Catalogue } from "../common/catalogue.js";
import { badge, fill, h, ignoreDoubleClicks, setText } from "../common/dom.js";
import { Editions } from "../common/editions.js";
import { debt } from "../common/invoice.js";
import { messagesShowing } from "../common/message-form.js";
import { Money } from "../common/money.js";
import { noticeLine } from "../common/notice.js";
import {
  boot,
  coalesced,
  keepDrawn,
  masthead,
  patiently,
  saleOfPage,
  signInStaff,
  staffSignOut,
  untilAnswered,
} from "../common/page.js";
import {
  aboutBid,
  channel,
  count,
  estimate,
  headline,
  lotNumber,
  nameOrId,
  progress,
} from "../common/words.js";
import { Book } from "./book.js";
import { noteEarlyKeys } from "./early-keys.js";
import { NextLots } from "./next-lots.js";
import { Pauses } from "./pauses.js";
import { Rostrum } from "./rostrum.js";
import { RunningOrder } from "./running-order.js";

/** @import { LotEntry, LotState, Registration } from "../client/types.js" */

const QUEUE = 8;
const ROOM = "In the room, no paddle";
/** What is not on the stream is doubted once it has gone unconfirmed for this long. */
const DOUBT_MS = 4000;

/**
 * Who leads a lot, or after any adjustments, has bought it.
 * @param {LotEntry | undefined} entry
 */
const buyerOf = (entry) => entry && (debt(entry)?.buyer ?? entry.leader);

/** @param {import("./book.js").Call} call */
const whoIsCalled = ({ paddle, name, bidder, caller }) =>
  `paddle ${paddle}, ${name ?? bidder}${caller ? ` (with ${caller})` : ""}`;

/** The auctioneer's screen is this one, without its commands. */
const isAuctioneers = document.body.classList.contains("auctioneer");
const earlyKeys = isAuctioneers ? () => [] : noteEarlyKeys();

boot(async (http) => {
  const me = await signInStaff(http);
  const sale = await saleOfPage(http);
  if (sale.kind !== "live") throw new Error("This is a timed sale, so it has no rostrum");
  if (sale.visibility === "draft") throw new Error("This sale is a draft. Publish it first");
  const money = new Money(sale);
  const stream = new Stream(http.gateways, sale.sale);
  stream.alwaysUrgent = true;
  const { board } = stream;
  const catalogue = new Catalogue(http, sale.sale, board);
  const running = new RunningOrder(catalogue, board);
  const api = path`/v1/sales/${sale.sale}`;
  const pauses = new Pauses(http, api, await patiently(() => http.get(`${api}/summary`)));
  catalogue.saleRevision = pauses.revision;
  await patiently(() => Promise.all([running.readStart(), running.readListed(http, sale)]));
  const rest =
    running.whole || untilAnswered(() => running.read()).then(() => board.onchange(), console.warn);
  const editions = new Editions(stream, sale, catalogue, { inCrowd: false });
  const nextLots = new NextLots(board);
  const next = () => {
    if (editions.behind) throw new Error("The catalogue is changing. Press N again");
    const lot = running.upcoming(1).at(0);
    if (!lot && !running.whole) throw new Error("The catalogue is being read. Press N again");
    return nextLots.seenAt(0, lot);
  };
  const book = new Book(http, api, board, () => running.upcoming(QUEUE).map(({ lot }) => lot));
  const refreshBook = me.role === "viewer" ? () => {} : book.refresh;
  const rostrum = isAuctioneers
    ? null
    : new Rostrum(http, sale, money, board, catalogue, pauses, next);
  ignoreDoubleClicks(() => rostrum?.noteDoubleClick());

  const number = h("p", { class: "eyebrow" });
  const title = h("h2", {}, "The sale has no lots");
  const notice = noticeLine();
  const range = h("p", { class: "quiet" }, "Import a catalogue from the staff pages.");
  const status = badge("");
  const label = h("p", { class: "eyebrow" }, "Current bid");
  const price = h("p", { class: "figure price" }, "–");
  const ask = h("p", { class: "figure ask" }, "–");
  const leader = h("p", { class: "leader" });
  const left = h("p", { class: "left" });
  const reserve = badge("");
  const source = h("p", { class: "source" });
  const step = h("p", { class: "step" });
  const calls = h("p", { class: "note calls", "data-tone": "plain" });
  const messages = h("p", { class: "note", role: "status", "data-tone": "pending" });
  const paused = h("p", { class: "note", role: "status", "data-tone": "paused" });
  const queue = h("ol", { class: "queue" });

  /** The leader's, as last read. @type {Registration | undefined} */
  let known;
  let confirmedAt = performance.now();
  /** The sale's revision from before the current lot and its leader were last read. */
  let confirmed = pauses.revision;
  // Who leads, their paddle and the reserve are not on the public stream.
  const refreshEntry = coalesced(async () => {
    const lot = board.current;
    const { readAt, revision } = pauses;
    if (lot) await catalogue.read(lot);
    const id = lot && buyerOf(catalogue.entry(lot));
    known = id ? await http.get(api + path`/bidders/${id}`) : undefined;
    confirmed = revision;
    confirmedAt = Math.max(confirmedAt, readAt);
    board.onchange();
  });
  pauses.onread = () => {
    const { readAt, revision } = pauses;
    catalogue.saleRevision = revision;
    refreshBook();
    const state = board.state(board.current ?? "");
    const behind =
      state &&
      (catalogue.entry(state.lot)?.version !== state.version ||
        catalogue.basis(state.lot) !== revision);
    if (behind || revision === undefined || revision !== confirmed) refreshEntry();
    else confirmedAt = readAt;
  };
  const doubt = () => {
    const reoffer = board.state(board.state(board.current ?? "")?.reoffered_as ?? "");
    if (reoffer?.status === "open") return "The lot has been offered again. Waiting to show it…";
    if (performance.now() - confirmedAt < DOUBT_MS) return "";
    return "The reserve, the leader and any pause may be out of date. Still asking…";
  };
  http.useStream(stream);
  stream.onconnect = () => {
    refreshEntry();
  };
  editions.catchUp = async (lots) => {
    refreshEntry();
    await rest;
    await Promise.all([running.catchUp(lots), running.readListed(http, sale, lots)]);
    refreshBook();
  };

  /**
   * @param {LotState} state
   * @param {LotEntry} entry
   */
  const leaderOf = (state, entry) => {
    if (state.price === null && !debt(entry)?.buyer) return "No bids yet";
    if (entry.version !== state.version) return "…";
    const id = buyerOf(entry);
    if (!id)
      return ["telephone", "platform"].includes(entry.leader_source ?? "") ? "No paddle" : ROOM;
    return known?.bidder === id ? `Paddle ${known.paddle} · ${nameOrId(known)}` : id;
  };

  /** @param {LotState} state */
  const drawLot = (state) => {
    const entry = catalogue.entry(state.lot);
    const shown = headline(state, money, entry);
    const { text, tone } = progress(state, stream.clock, entry);
    setText(number, `Lot ${lotNumber(state)} · ${count(state.bids, "bid")}`);
    setText(title, state.title);
    notice.draw(entry);
    setText(range, entry ? estimate(entry, money) : "");
    setText(status, text);
    status.dataset.tone = tone;
    setText(label, shown.label);
    setText(price, shown.figure);
    setText(ask, state.status === "open" ? money.each(state.ask, state) : "–");
    setText(leader, entry ? leaderOf(state, entry) : "");
    setText(source, leader.textContent === ROOM ? "" : channel(state, entry));
    source.dataset.source = entry?.leader_source ?? "";
    setText(
      step,
      entry?.step && state.status === "open" ? `In steps of ${money.short(entry.step)}` : "",
    );
    const booked = book.calls(state);
    setText(calls, booked.length ? `Telephones: ${booked.map(whoIsCalled).join("; ")}` : "");
    const line = book.line(state);
    const spare = line && line.maximum > (state.price ?? 0);
    setText(
      left,
      spare
        ? [`Book ${money.each(line.maximum, state)}`, aboutBid(line)].filter(Boolean).join(" · ")
        : "",
    );
    const met = state.reserve_met ? "met" : "not met";
    const amount = entry?.reserve;
    setText(reserve, amount ? `Reserve ${money.each(amount, state)} ${met}` : "No reserve");
    reserve.dataset.tone = !amount ? "" : state.reserve_met ? "good" : "pending";
  };

  /**
   * @param {LotState} state
   * @param {number} place
   */
  const queued = (state, place) => {
    const { lot, number = lot, title, price } = state;
    const maximum = book.line(state)?.maximum;
    const booked = book.calls(state).length;
    return h(
      "li",
      {},
      rostrum
        ? h(
            "button",
            {
              class: "small",
              "aria-label": `Open lot ${number}`,
              onclick: () => rostrum.open(() => nextLots.seenAt(place, board.state(lot) ?? state)),
            },
            number,
          )
        : h("b", {}, number),
      h("span", {}, title),
      booked > 0 && badge(count(booked, "call"), "pending"),
      maximum
        ? badge(`Book ${money.each(maximum, state)}`)
        : price !== null && badge(`Bid ${money.each(price, state)}`),
    );
  };

  let drawn = "";
  let listed = "";
  const draw = () => {
    const upcoming = running.upcoming(QUEUE);
    const none = running.whole ? "No more lots." : "Reading the catalogue…";
    stream.watch([CURRENT, ...upcoming.map(({ lot }) => lot)]);
    const versions =
      none +
      JSON.stringify(
        upcoming.map((it) => [it.lot, it.version, book.line(it)?.maximum, book.calls(it).length]),
      );
    if (versions !== listed)
      fill(queue, upcoming.length ? upcoming.map(queued) : h("li", { class: "quiet" }, none));
    listed = versions;
    nextLots.note(upcoming);
    setText(messages, messagesShowing(sale));
    setText(paused, pauses.paused ? "The sale is paused." : "");
    const state = rostrum ? rostrum.show() : board.state(board.current ?? "");
    if (!state) return;
    drawLot(state);
    if (drawn !== `${state.version} ${state.lot}`) {
      refreshEntry();
      refreshBook();
    }
    drawn = `${state.version} ${state.lot}`;
  };

  const block = h(
    "section",
    { class: "card block", "aria-label": "On the block" },
    h("header", {}, h("div", {}, number, title, range, notice.element), status),
    h(
      "div",
      { class: "figures", "aria-live": "polite" },
      h("div", {}, label, price, h("div", { class: "lead" }, leader, source), left),
      h("div", {}, h("p", { class: "eyebrow" }, "Asking"), ask, h("p", {}, reserve), step),
    ),
    rostrum?.element ?? [calls, paused, messages],
  );
  const side = h(
    "aside",
    {},
    h("section", { class: "card" }, h("h2", { class: "eyebrow" }, "Next lots"), queue),
    !isAuctioneers && [calls, messages],
    rostrum &&
      h("section", { class: "card" }, h("h2", { class: "eyebrow" }, "What you did"), rostrum.log),
  );
  const room = h("a", { href: path`/sales/${sale.sale}/room`, target: "_blank" }, "Room display");
  fill(
    document.body,
    keepDrawn(stream, draw, doubt),
    masthead(sale.title, room, badge(me.name, "name"), staffSignOut(me)),
    h("main", { class: "page console" }, block, side),
  );
  draw();
  rostrum?.start(earlyKeys());
});
