// The page behind the link in a notice. It changes nothing until it is pressed, as scanners open it.

import { form, h, setText } from "../common/dom.js";
import { alone, boot } from "../common/page.js";

boot(async (http) => {
  const house = decodeURIComponent(location.pathname.split("/")[2]);
  const about = `${house} tells you when you are approved or outbid, when your lots are near, and how they ended.`;
  const state = h("p", { role: "status" }, about);
  const button = h("button", { class: "primary" }, "Stop all notices");
  let stopped = false;
  const choose = async () => {
    await http.write("POST", `/v1${location.pathname}${location.search}&resume=${stopped}`);
    stopped = !stopped;
    setText(state, stopped ? "Stopped. You will not be told if you are outbid." : about);
    setText(button, stopped ? "Email me again" : "Stop all notices");
  };
  alone(h("h1", {}, "Notices"), form(choose, state, button));
});
