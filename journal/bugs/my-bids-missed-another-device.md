# "My bids" left out bids from another device

**Found by** a separately run test of the pages and the Java client, over faulty links.

**How it showed.** A bidder bid from her phone, on a lot that her laptop did not watch, and on one where she was outbid at once. A minute later the laptop listed neither.

**Cause.** The list was read again only after a notice, and neither bid made one.

**Fix.** It is read when its tab is pressed, and every 30 s while it is in view.

**Cost.** Those reads, each with one of the registration.

**Tests.** "My bids lists those that were made on another device", in `clients/web/e2e/delays.js`.
