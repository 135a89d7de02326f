import { field, h, select } from "./dom.js";

/** @import { Sale } from "../client/types.js" */

/**
 * The fields for a message, which start with the one that is showing.
 * @param {Sale} sale
 */
export function messageFields(sale) {
  const { room_message, bidders_message } = sale;
  let seen = messagesShowing(sale);
  const value = bidders_message ?? room_message;
  const text = h("input", { maxlength: 200, autocomplete: "off", value });
  const whose = bidders_message ? "bidders" : "room";
  const to = select(
    { everyone: "Everyone", room: "The room", bidders: "Bidders' pages" },
    room_message === bidders_message ? "everyone" : whose,
  );
  // Whatever is typed first replaces it.
  text.addEventListener("focus", () => text.select(), { once: true });
  return {
    fields: [
      field("Message", text, "Anyone can read it. An empty one takes the message down."),
      field("For", to),
    ],
    read: () => ({ text: text.value.trim(), to: to.value }),
    /**
     * Throws once for each message that has been put up since the fields were made.
     * @param {Sale} now
     */
    requireSeen: (now) => {
      const before = seen;
      seen = messagesShowing(now);
      if (seen && seen !== before)
        throw new Error(
          `The message has changed meanwhile. ${seen}. Press Show again to replace that`,
        );
    },
  };
}

/**
 * What is showing, and to whom.
 * @param {Sale} sale
 */
export function messagesShowing({ room_message: room, bidders_message: bidders }) {
  if (room && room === bidders) return `Everyone sees: ${room}`;
  return [room && `The room sees: ${room}`, bidders && `Bidders see: ${bidders}`]
    .filter(Boolean)
    .join(" · ");
}
