import { ask, field, h, select } from "../common/dom.js";
import { Resender } from "../common/resender.js";
import { doubtBidder, doubtStaff } from "./known-names.js";

/** @import { Http } from "../client/http.js" */

const EFFECT =
  "This signs them out on every device, and ends their sign-in links. Their bids stand, and you can give them a new link or token.";
const ISSUED = "Revoking a member of staff also ends every token and link that came through them.";

/**
 * Ends a person's sign-ins, once that is confirmed.
 * @param {Http} http
 * @param {string} [bidder] none, to ask whose
 */
export function revoke(http, bidder) {
  const kind = select({ bidder: "A bidder", staff: "A member of staff" }, "bidder");
  const name = h("input", { required: true, value: bidder });
  const whose = [
    field("Whose", kind, ISSUED),
    field("Id or name", name, "A bidder's id, or a name as it is in the history."),
  ];
  /** The last name that was not found, which a second press revokes all the same. */
  let doubted = "";
  /** @param {string} who */
  const check = async (who) => {
    if (doubted === kind.value + who) return;
    const doubt = await (kind.value === "staff" ? doubtStaff : doubtBidder)(http, who);
    if (!doubt) return;
    doubted = kind.value + who;
    throw new Error(`Nothing was revoked. ${doubt} If it is exactly right, press Revoke again`);
  };
  const resender = new Resender(http);
  ask(
    bidder ? `Revoke the sign-ins of ${bidder}` : "Revoke sign-ins",
    [h("p", {}, EFFECT), ...(bidder ? [] : whose)],
    "Revoke",
    async () => {
      const who = bidder ?? name.value.trim();
      if (!bidder) await check(who);
      // An id from the list is right as it is, even with spaces or marks around it.
      const exact_id = (bidder && /[^!-~]/.test(bidder)) || undefined;
      await resender.write("POST", "/v1/revocations", { [kind.value]: who, exact_id });
      const role = kind.value === "staff" ? "member of staff" : "bidder";
      const found = doubted !== kind.value + who;
      const words = `${found ? "The" : "Any"} ${role} “${who}” is signed out everywhere within 5 seconds.`;
      ask("Revoked", [h("p", { role: "status" }, words)], "Close", () => {});
    },
  );
}
