# Signing out did not reach a gateway on another domain

**Found by** reading, and then shown in Chromium.

**How it showed.** A bidder had signed in at two gateways that share no domain, as two IP addresses do not. She signed out at one. The next user of the device was still her at the other.

**Cause.** Each gateway's store was cleared by a hidden frame, and a browser gives a frame from another domain a store of its own.

**Fix.** The press on Sign out opens a small window, which visits each such gateway and then closes. A window gets the real store. Any site can open one, so it clears the store only for an opener
that its gateway lists as a peer. A gateway that does not answer in 10 s, or a blocked window, leaves a link on the page, as before.

**Cost.** A window shows for a moment, and only where gateways span domains.

**What is left.** A sign-in that follows no sign-out does not end the last person's on another domain. The browser shares nothing that could say there was one. Every arrival of a crowd would have to visit every gateway,
and a sign-in by `#token=` has no press with which to open a window.

**Tests.** "a sign-out reaches a gateway on another domain" and "a site that is no gateway signs nobody out", in `clients/web/e2e/identities.js`. Only Chromium was tried.
