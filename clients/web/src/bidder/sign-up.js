import { Http, path } from "../client/http.js";
import { field, finalForm, form, h } from "../common/dom.js";
import { goToProvider } from "../common/provider.js";
import { chosenLot } from "./layout.js";

/** @import { Room } from "./main.js" */

/**
 * What a stranger presses to sign in, in the way that the house offers.
 * @param {Room} room
 * @param {"provider" | "email"} method
 */
export function signUpForm({ http, sale }, method) {
  if (method === "provider") {
    const button = h("button", { class: "primary" }, "Sign in to bid");
    return form(() => goToProvider(http.gateways, sale.house), button);
  }
  const email = h("input", { type: "email", required: true, autocomplete: "email" });
  const sent = h("p", { role: "status" });
  const send = async () => {
    sent.textContent = "";
    const body = { origin: location.origin, email: email.value, lot: chosenLot() ?? undefined };
    const target = path`/v1/sales/${sale.sale}/emailed-links`;
    const { expires_in_s } = await new Http(http.gateways).write("POST", target, body);
    sent.textContent = `Check the mail at ${body.email}. Each link works once, within ${expires_in_s / 60} minutes. If none comes, check the address, and ask again in five minutes.`;
  };
  const button = h("button", { class: "primary" }, "Email me a sign-in link");
  return finalForm(send, [
    field("Email", email, "To bid, sign in. You need no password."),
    button,
    sent,
  ]);
}
