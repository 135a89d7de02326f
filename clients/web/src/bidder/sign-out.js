// Runs in a frame or a window that another gateway's page has opened. Its security policy lets only
// gateways frame it, but any site may open it in a window.

import { Http } from "../client/http.js";
import { askWhoNextTime } from "../common/provider.js";
import { otherOrigins, signOutHere, signOutOthersHere } from "./device.js";

addEventListener("message", async ({ source, origin, data: except, ports: [reply] }) => {
  if (source === parent && reply) {
    if (except) await signOutOthersHere([location.origin], except);
    else signOutHere();
    reply.postMessage("done");
  } else if (opener && source === opener) {
    const listed = await new Http([location.origin]).get("/v1/gateways");
    const isGateway = otherOrigins(listed.peers ?? listed.gateways).has(origin);
    if (isGateway) signOutHere();
    if (isGateway && listed.sign_in?.length) askWhoNextTime();
    opener.postMessage(isGateway ? "done" : "refused", origin);
  }
});
opener?.postMessage("ready", "*");
