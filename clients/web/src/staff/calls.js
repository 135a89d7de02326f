import { path } from "../client/http.js";
import { readByNumber, sayHowItClosed } from "../common/closed-lots.js";
import { ask, field, fill, finalForm, h, setText, table } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { lotNumber } from "../common/words.js";
import { listImporter } from "./import.js";
import { aliases, listing, smallButton } from "./parts.js";

/** @import { BookLine, Call } from "../clerk/book.js" */
/** @import { Desk } from "./main.js" */

/**
 * The telephone desk's sheet: whom to ring for each lot, in the order of the sale.
 * @param {Desk} desk
 */
export async function callsView(desk) {
  const { http, sale, api } = desk;
  /** @type {string[]} */
  const first = sale.running_order ? (await http.get(`${api}/running-order`)).lots : [];
  const places = new Map(first.map((lot, place) => [lot, place]));
  const placeOf = (/** @type {BookLine} */ { lot }) => places.get(lot) ?? first.length;
  /** @type {(line: BookLine, call: Call) => void} */
  const cancel = (line, { bidder, name }) => {
    const resender = new Resender(http);
    const words = h(
      "p",
      {},
      `${name ?? bidder} will not be rung for this lot. Any bid of theirs stands.`,
    );
    ask(`Lot ${lotNumber(line)}: ${line.title}`, [words], "Cancel the call", () =>
      resender
        .write("POST", api + path`/lots/${line.lot}/calls/cancel`, { bidder })
        .finally(reread),
    );
  };
  /** @param {BookLine} line */
  const rows = (line) =>
    (line.calls ?? []).map((call) => [
      lotNumber(line),
      line.title,
      [call.name ?? call.bidder, aliases(call)],
      call.telephone ?? "–",
      call.caller ?? "–",
      smallButton("Cancel call", () => cancel(line, call)),
    ]);
  const headings = ["Lot", "Title", "Client", "Telephone", "Caller", ">Actions"];
  /** @param {BookLine[]} lines */
  const draw = (lines) =>
    table("Calls", headings, lines.toSorted((a, b) => placeOf(a) - placeOf(b)).flatMap(rows));
  const sheet = h("div", {});
  const list = {
    http,
    target: `${api}/calls`,
    name: "lots",
    none: "No lot that is still to be sold has a call.",
    draw,
  };
  // The whole sheet is read, since the first lot to be offered may be the last by number.
  const read = async () => fill(sheet, await listing(list, Infinity));
  /** @type {() => Promise<void>} */
  const reread = () => read().catch(console.warn);
  await read();
  const importer = listImporter(
    { ...desk, redrawHeading: reread },
    "Calls",
    "call",
    "calls/import",
  );
  importer.classList.add("screen-only");
  return [bookingForm(desk, reread), sheet, importer];
}

/**
 * @param {Desk} desk
 * @param {() => Promise<void>} done
 */
function bookingForm({ http, api }, done) {
  const lot = h("input", { required: true, autocomplete: "off" });
  const paddle = h("input", { type: "number", min: 1, required: true });
  const telephone = h("input", { type: "tel", maxlength: 40, autocomplete: "off" });
  const caller = h("input", { maxlength: 60 });
  const answer = h("p", { class: "note", role: "status", "data-tone": "good" });
  const resender = new Resender(http);
  const book = async () => {
    setText(answer, "");
    const state = await readByNumber(http, api, lot.value.trim());
    const booking = {
      paddle: paddle.valueAsNumber,
      telephone: telephone.value,
      caller: caller.value,
    };
    /** @type {Call} */
    const call = await resender
      .write("POST", api + path`/lots/${state.lot}/calls`, booking)
      .catch((error) => sayHowItClosed(http, state, error));
    setText(
      answer,
      `Lot ${lotNumber(state)}, ${state.title}: a call to ${call.name ?? call.bidder} is booked.`,
    );
    // The number would otherwise be saved for the next paddle that is typed.
    lot.value = telephone.value = "";
    lot.focus();
    await done();
  };
  const fields = [
    field("Lot", lot),
    field("Paddle", paddle),
    field("Telephone", telephone, "Empty to keep the client's number."),
    field("Caller", caller, "Who is to ring."),
  ];
  const parts = [
    h("h3", {}, "Book a call"),
    h("div", { class: "fields" }, fields),
    h("div", {}, h("button", { class: "primary" }, "Book call")),
  ];
  return h("section", { class: "card stack screen-only" }, finalForm(book, parts), answer);
}
