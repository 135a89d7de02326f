// Runs in a frame of another gateway's page. Its security policy lets only gateways frame it.

import { signOutHere, signOutOthersHere } from "./device.js";

addEventListener("message", async ({ source, data: except, ports: [reply] }) => {
  // Any site may open this in a window, and write to that.
  if (source !== parent || !reply) return;
  if (except) await signOutOthersHere([location.origin], except);
  else signOutHere();
  reply.postMessage("done");
});
