import { isClosed } from "../client/board.js";
import { Outbox } from "../client/outbox.js";
import { CURRENT, Stream } from "../client/stream.js";
import { Catalogue } from "../common/catalogue.js";
import { fill, setText } from "../common/dom.js";
import { Editions } from "../common/editions.js";
import { Money } from "../common/money.js";
import {
  boot,
  broadcasters,
  endSignIn,
  EXPIRED,
  isUnattended,
  keepDrawn,
  masthead,
  saleId,
  saleOfPage,
} from "../common/page.js";
import { About } from "./about.js";
import { Account } from "./account.js";
import { Aftermath } from "./aftermath.js";
import { chosenLot, Layout } from "./layout.js";
import { leftStars } from "./left-stars.js";
import { LotList } from "./list.js";
import { Memory } from "./memory.js";
import { saleMessage } from "./message.js";
import { MyBids } from "./my-bids.js";
import { News } from "./news.js";
import { watchPresses } from "./offer.js";
import { Panel } from "./panel.js";
import { reminders } from "./reminders.js";
import { Shield } from "./shield.js";
import { signInBidder } from "./sign-in.js";
import { Tray } from "./tray.js";
import { waitingBids } from "./waiting.js";
import { WatchList } from "./watch-list.js";

/**
 * What the parts of the page share.
 * @typedef {object} Room
 * @property {import("../client/http.js").Http} http
 * @property {import("../client/types.js").Sale} sale
 * @property {import("../client/types.js").Me | null} me
 * @property {Money} money
 * @property {Stream} stream
 * @property {Catalogue} catalogue
 * @property {Outbox} outbox
 * @property {MyBids} mine
 * @property {WatchList} watchList
 */

const BID_IN_DOUBT = "Your last bid could not be confirmed, and will not be sent again.";

/**
 * Sends word of bids, their answers and the sale's changes to the parts that need it.
 * @param {Room} room
 * @param {{account: Account, news: News, list: LotList}} parts
 */
function connect({ http, sale, me, stream, catalogue, outbox, mine }, { account, news, list }) {
  const { board } = stream;
  mine.onread = (bids, registration) => {
    news.listed(bids);
    account.take(registration);
  };
  mine.onlost = (lot) => news.lost(lot);
  mine.readUnlisted = (lots) => catalogue.load(lots.filter((lot) => board.state(lot)));
  http.onsignedout = stream.onsignedout = () =>
    endSignIn(http, outbox.pending.length ? BID_IN_DOUBT : "");
  account.onunsaved = (error) => news.detailsUnsaved(error);
  http.useStream(stream, isUnattended);
  stream.onconnect = () => {
    catalogue.retry();
    mine.refreshOnConnecting();
  };
  // The bid behind a notice may have come from another of the bidder's devices.
  stream.onnotice = mine.refresh;
  // A maximum that is raised elsewhere changes nothing that the stream tells.
  addEventListener("storage", mine.refresh);
  document.addEventListener("visibilitychange", () => document.hidden || mine.refresh());
  outbox.onreceipt = (receipt) => {
    if (board.mayBeOvertaken(receipt)) mine.refresh();
    board.takeReceipt(receipt);
    news.saved(receipt);
    if (!account.paddle) account.refresh();
  };
  outbox.onproblem = (bid, problem) => {
    if (problem.status === 401) return endSignIn(http, BID_IN_DOUBT);
    news.refused(bid, problem);
    if (problem.code === "lot_changed") catalogue.refresh(bid.lot);
    if (["conditions_not_accepted", "charges_changed"].includes(problem.code)) account.refresh();
    if (problem.status !== 409) mine.refresh();
  };

  const charges = () =>
    JSON.stringify([sale.premium, sale.tax_bps, sale.tax_codes, sale.charges, sale.buyer_classes]);
  const admission = () => `${sale.registration} ${sale.default_limit}`;
  const known = { charges: charges(), admission: admission() };
  const editions = new Editions(stream, sale, catalogue, { inCrowd: true });
  editions.onchange = () => {
    account.followConditions();
    if (known.charges === charges()) return;
    known.charges = charges();
    for (const { key } of outbox.pending) outbox.abandon(key);
    if (me) news.chargesChanged();
  };
  editions.catchUp = async (lots) => {
    if (known.admission !== admission()) account.refresh();
    known.admission = admission();
    // Only a lot that has closed can have been adjusted.
    const mayHaveSold = (/** @type {string} */ lot) =>
      isClosed(board.state(lot)?.status ?? "sold") || !list.lots.includes(lot);
    board.doubt(lots);
    if (!lots || lots.some(mayHaveSold)) mine.refresh();
    await list.catchUp(lots);
  };
}

boot(async (http, demo) => {
  const visitor = await signInBidder(http, saleId(), demo);
  const { me } = visitor;
  const outbox = new Outbox(http, visitor.storage, [saleId(), me?.name ?? ""]);
  const waiting = waitingBids(outbox);
  const sale = await saleOfPage(http, waiting);
  const stream = new Stream(http.gateways, sale.sale, http.token, broadcasters);
  const { board } = stream;
  const catalogue = new Catalogue(http, sale.sale, board);
  const memory = new Memory(visitor.storage, sale.sale, me?.name ?? "");
  const watchList = new WatchList(http, sale.sale, stream, memory);
  const mine = new MyBids(http, sale.sale, board, watchList);
  const money = new Money(sale);
  /** @type {Room} */
  const room = { http, sale, me, money, stream, catalogue, outbox, mine, watchList };

  const account = new Account(room, visitor);
  const news = new News(room, memory);
  if (!me && visitor.fault.startsWith(EXPIRED)) news.signInExpired();
  const remind = reminders(room, news.toasts);
  watchList.onrefused = (lot, error) => news.notWatched(lot, error);
  const panel = new Panel(room, account, news);
  account.onstep = () => panel.takeFocus();
  const list = new LotList(room);
  const about = new About(room);
  list.element.prepend(about.element);
  const message = saleMessage(sale);
  const tray = new Tray(message.element, news.toasts.more, news.toasts.element, waiting);
  const shield = new Shield();
  const aftermath = new Aftermath();
  const top = masthead(sale.title, account.summary);
  connect(room, { account, news, list });

  /** A timed sale stays on the lot first shown; a live one follows the block. */
  const shown = () =>
    chosenLot() ??
    (sale.kind === "live" ? board.current : null) ??
    sale.current_lot ??
    catalogue.first;

  const draw = () => {
    const first = shown();
    const lot = first && board.latest(first);
    const wanted = [...(lot ? [lot] : []), ...board.bidOn, ...remind(), ...list.lots];
    const isOpen = (/** @type {string} */ id) => !isClosed(board.state(id)?.status ?? "void");
    const open = wanted.filter(isOpen);
    // From a lot that has closed, the panel points to the one that closes next.
    const closed = isClosed(board.state(lot ?? "")?.status ?? "open");
    const justClosed = aftermath.lasts(lot, closed);
    // A stream that was left with no lot would ask for the current one at once.
    if (lot && justClosed) open.push(lot);
    const follows = sale.kind === "live" || (closed && !justClosed) || watchList.lots.length > 0;
    const next = closed && lot && watchList.nextAfter(lot);
    if (next) open.unshift(next);
    if (document.hidden) stream.follow(board.bidOn.filter(isOpen));
    else stream.watch(follows ? [CURRENT, ...open] : open);
    if (news.watchStandings()) mine.refresh();
    mine.fillGaps();
    if (lot && !document.hidden) mine.followLead(lot);
    setText(top.children[1], sale.title);
    about.draw();
    message.draw();
    panel.draw(lot);
    list.draw(lot);
    news.toasts.draw((topic, about) => panel.shows(topic, about));
    const { tapBox } = panel;
    tray.keepClear(tapBox, banner.offsetHeight);
    shield.follow(tapBox);
  };

  if (me) outbox.resume();
  await list.load();
  if (visitor.hasLeft() || (me && !http.token)) return;
  if (me) list.offerInWatched(leftStars(watchList, new Memory(visitor.storage, sale.sale, "")));
  watchList.send();
  watchPresses();
  const banner = keepDrawn(stream, draw);
  fill(document.body, banner, top, new Layout(panel, list, draw).element, tray.element);
  document.addEventListener("visibilitychange", draw);
  draw();
  if (visitor.pressed) panel.takeFocus();
});
