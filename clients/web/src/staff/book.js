import { path } from "../client/http.js";
import { readByNumber, sayHowItClosed } from "../common/closed-lots.js";
import { ask, explain, field, fill, finalForm, h, select, setText, table } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { aboutBid, count, lotNumber, whole } from "../common/words.js";
import { bidImporter } from "./import.js";
import { listing, smallButton } from "./parts.js";
import { sealedBids } from "./sealed-bids.js";

/** @import { BookLine } from "../clerk/book.js" */
/** @import { LotState } from "../client/types.js" */
/** @import { Desk } from "./main.js" */

/**
 * The bids that clients have left, and the ways to enter more.
 * @param {Desk} desk
 */
export async function bookView(desk) {
  const { http, money, api, home } = desk;
  const sealed = h("div", {});
  const held = desk.sale.kind === "timed" ? "Waiting" : "Sealed";
  /** @param {LotState} lot */
  const showSealed = async (lot) => {
    const changed = () => reread().then(() => showSealed(lot));
    const fault = (/** @type {unknown} */ error) =>
      h("p", { class: "fault", role: "alert" }, explain(error));
    fill(sealed, await sealedBids(desk, lot, changed).catch(fault));
    sealed.scrollIntoView({ block: "nearest" });
  };
  /** @param {BookLine} line */
  const row = (line) => [
    lotNumber(line),
    h("a", { class: "title", href: home + path`/lots/${line.lot}` }, line.title),
    line.maximum
      ? [
          line.paddle,
          line.name ?? line.leader ?? (line.source === "platform" ? "No paddle" : "The room"),
        ]
          .filter(Boolean)
          .join(" · ")
      : "–",
    aboutBid(line),
    ...[line.price, line.maximum, line.reserve].map((amount) =>
      amount ? money.each(amount, line) : "–",
    ),
    line.sealed_bids &&
      smallButton(count(line.sealed_bids, `${held.toLowerCase()} bid`), () => showSealed(line)),
  ];
  const headings = [
    "Lot",
    "Title",
    "Leader",
    "Source",
    ">Price",
    ">Maximum",
    ">Reserve",
    `>${held}`,
  ];
  const draw = (/** @type {BookLine[]} */ lines) => table("Book", headings, lines.map(row));
  const none = "No lot that is still to be sold has a bid.";
  const book = h("div", {});
  const read = async () =>
    fill(book, await listing({ http, target: `${api}/book`, name: "book", none, draw }));
  await read();
  const reread = () => read().catch(console.warn);
  return [bidForm(desk, reread), book, sealed, bidImporter({ ...desk, redrawHeading: reread })];
}

/**
 * @param {Desk} desk
 * @param {() => Promise<void>} done
 */
function bidForm({ http, money, api, sale }, done) {
  const lot = h("input", { required: true, autocomplete: "off" });
  const paddle = h("input", { type: "number", min: 1, required: true });
  const amount = h("input", { inputmode: "decimal", required: true });
  const source = select({
    commission: "Commission: bid up to the amount",
    telephone: "Telephone: bid the amount now",
  });
  const plusOne = h("input", { type: "checkbox" });
  const group = h("input", { autocomplete: "off", maxlength: 128 });
  const buy = h("input", { type: "number", min: 1 });
  // A group is one client's.
  paddle.oninput = () => (group.value = buy.value = "");
  const answer = h("p", { class: "note", role: "status" });
  const resender = new Resender(http);

  const enter = async () => {
    setText(answer, "");
    const bid = {
      paddle: paddle.valueAsNumber,
      amount: money.parse(amount.value),
      source: source.value,
      plus_one: plusOne.checked || undefined,
      either_or: group.value.trim().toLowerCase() || undefined,
      buy: buy.valueAsNumber || undefined,
    };
    if (!bid.amount) throw new Error("A bid must be more than 0");
    const state = await readByNumber(http, api, lot.value.trim());
    if (!state.quantity) return place(state, bid);
    const total = `${money.short(whole(bid.amount, state))} for all ${count(state.quantity, "piece")}`;
    const words = `Paddle ${bid.paddle} bids ${money.each(bid.amount, state)}, which is ${total}.`;
    const title = `Priced by the piece: lot ${lotNumber(state)}`;
    ask(title, [h("p", {}, words)], "Enter bid", () => place(state, bid));
  };
  /**
   * @param {LotState} state
   * @param {{paddle: number, amount: number, plus_one?: boolean, either_or?: string}} bid
   */
  const place = async (state, bid) => {
    const { standing, price } = await resender
      .write("POST", api + path`/lots/${state.lot}/bids`, bid)
      .catch((error) => sayHowItClosed(http, state, error));
    const instructions = aboutBid({ plus_one: bid.plus_one, either_or: bid.either_or });
    const entered = `Lot ${lotNumber(state)}, ${state.title}: paddle ${bid.paddle}'s ${money.each(bid.amount, state)}${instructions && ` (${instructions})`}`;
    const outcome =
      standing === "held"
        ? sale.kind === "timed"
          ? "waits while they lead another of those lots"
          : "is sealed"
        : `${standing === "leading" ? "leads" : "is outbid"} at ${money.each(price, state)}`;
    setText(answer, `${entered} ${outcome}.`);
    answer.dataset.tone = standing;
    lot.value = amount.value = "";
    plusOne.checked = false;
    lot.focus();
    await done();
  };
  const fields = [
    field("Lot", lot),
    field("Paddle", paddle),
    field("Amount", amount),
    field("Source", source),
    ...(sale.kind === "timed" || sale.book
      ? [
          field("Either/or group", group, "The same name on each lot, such as chairs."),
          field("How many to buy", buy, "Of that group. Empty for one."),
        ]
      : []),
  ];
  const parts = [
    h("h3", {}, "A client's bid"),
    h("div", { class: "fields" }, fields),
    h("label", { class: "check" }, plusOne, " Plus one: go one increment further to break a tie"),
    h("div", {}, h("button", { class: "primary" }, "Enter bid")),
  ];
  return h("section", { class: "card stack" }, finalForm(enter, parts), answer);
}
