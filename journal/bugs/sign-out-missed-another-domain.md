# Signing out did not reach a gateway on another domain

**Found by** reading, and then shown in Chromium.

**How it showed.** A bidder had signed in at two gateways that share no domain, as two IP addresses do not. She signed out at one. The next user of the device was still her at the other.

**Cause.** Each gateway's store was cleared by a hidden frame, and a browser gives a frame from another domain a store of its own.

**Fix.** The press on Sign out opens a small window, which visits each such gateway and then closes. A window gets the real store. Any site can open one, so it clears the store only for an opener
that its gateway lists as a peer. A gateway that does not answer in 10 s, or a blocked window, leaves a link on the page, as before.

**Cost.** A window shows for a moment, and only where gateways span domains.

**What is left.** A sign-in that follows no sign-out does not end the last person's on another domain. Three ways to end it were tried in Chromium, with two stub servers and its usual popup blocker:

| On signing in | Result |
|---|---|
| Clear the other store from a frame | The token stays |
| Open a window, with no press, as a sign-in by `#token=` has none | The token stays |
| Probe the other gateway, and then send the page there and back | It works while that gateway is up. If it is down, the token stays. If it dies after the probe, the bidder is also left on the browser's error page |

The last was not built into the pages. Every arrival of a crowd would load a page from every such gateway, and one that died would keep bidders from a healthy one.

No way is complete. Only a page from the other domain can change its store. If that gateway is down at the sign-in, and this one when the old page returns, that page sees what it would have seen had nobody come.
The cluster cannot tell it, since nothing links the device's two stores. It would have to refuse every saved sign-in while any gateway is down.

**Tests.** "a sign-out reaches a gateway on another domain" and "a site that is no gateway signs nobody out", in `clients/web/e2e/identities.js`. Only Chromium was tried.
