import { path } from "../client/http.js";
import { CURRENT, Stream } from "../client/stream.js";
import { Catalogue, picture } from "../common/catalogue.js";
import { fill, h, setText } from "../common/dom.js";
import { Editions } from "../common/editions.js";
import { Money } from "../common/money.js";
import { noticeLine } from "../common/notice.js";
import { boot, coalesced, isUnattended, keepDrawn, saleOfPage } from "../common/page.js";
import { channel, estimate, headline, lotNumber, progress } from "../common/words.js";

const SALE_POLL_MS = 2000;
const ENTRY_REST_MS = 250;
const PAUSED = { text: "The sale is paused", tone: "paused" };

boot(async (http) => {
  const sale = await saleOfPage(http);
  const money = new Money(sale);
  const stream = new Stream(http.gateways, sale.sale);
  const catalogue = new Catalogue(http, sale.sale, stream.board);
  http.useStream(stream, isUnattended);
  stream.onconnect = () => {
    catalogue.retry();
  };
  stream.watch([CURRENT]);
  new Editions(stream, sale, catalogue, { inCrowd: true });

  const heading = h("h1", { class: "eyebrow" }, sale.title);
  const frame = h("div", { class: "frame" });
  const number = h("p", { class: "eyebrow" });
  const title = h("h2", {}, "The sale will begin shortly");
  const notice = noticeLine();
  const range = h("p", { class: "range" });
  const label = h("p", { class: "eyebrow" });
  const price = h("p", { class: "figure price" });
  const asking = h("p", { class: "range" });
  const status = h("p", { class: "note status" });
  const message = h("p", { class: "note message", role: "status", "data-tone": "pending" });
  let pictured = "";

  const current = () => stream.board.state(stream.board.current ?? "");
  // The stream tells of a pause only on a lot that is open, and never of the sale's end.
  const isBetweenLots = () => current()?.status !== "open";
  let paused = sale.paused;
  let ended = false;
  const readSale = coalesced(async () => {
    const now = isBetweenLots() && (await http.get(path`/v1/sales/${sale.sale}`));
    paused = now && now.paused;
    ended = now && now.lots > 0 && now.open_lots === 0;
  });
  setInterval(readSale, SALE_POLL_MS);

  // Where the leader is bidding from is not on the stream.
  const followLeader = coalesced(async () => {
    const state = current();
    if (!state || (catalogue.entry(state.lot)?.version ?? Infinity) >= state.version) return;
    await catalogue
      .read(state.lot)
      .finally(() => new Promise((done) => setTimeout(done, ENTRY_REST_MS)));
  });

  const draw = () => {
    setText(heading, sale.title);
    setText(message, sale.room_message ?? "");
    const state = current();
    const { text, tone } =
      paused && !ended && isBetweenLots()
        ? PAUSED
        : state
          ? progress(state, stream.clock, catalogue.entry(state.lot))
          : { text: "", tone: "" };
    setText(status, ended && isBetweenLots() ? `${text}. The sale has ended` : text);
    status.dataset.tone = tone;
    if (!state) return;
    const entry = catalogue.entry(state.lot);
    if (sale.kind === "live" && !stream.stale) followLeader();
    const depicts = JSON.stringify([entry?.lot, entry?.images]);
    if (depicts !== pictured) fill(frame, entry && picture(entry, "large"));
    pictured = depicts;
    const shown = headline(state, money, entry);
    setText(number, `Lot ${lotNumber(state)}`);
    setText(title, state.title);
    notice.draw(entry);
    setText(range, entry ? estimate(entry, money) : "");
    setText(label, [shown.label, channel(state, entry)].filter(Boolean).join(" · "));
    setText(price, shown.figure);
    price.style.setProperty("--length", `${shown.figure.length}`);
    setText(
      asking,
      state.status === "open" && state.price ? `Asking ${money.each(state.ask, state)}` : "",
    );
  };

  const about = h(
    "div",
    { class: "about" },
    h("div", {}, number, title, range, notice.element),
    h("div", {}, label, price, asking),
    status,
  );
  fill(document.body, keepDrawn(stream, draw), h("main", {}, heading, frame, about, message));
});
