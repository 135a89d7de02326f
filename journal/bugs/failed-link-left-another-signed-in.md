# A spent link silently left the visitor in another person's account

**Found by** a separately run test of the bidder's page.

**How it showed.** Bob opened his used link on Alice's phone, saw no message, and bid as her. An expired `#token=` link wiped a
good sign-in, with no explanation.

**Cause.** A link's fault was shown only to anonymous visitors, phones hid the name, and a linked token was saved before it was
checked.

**Fix.** A linked token is saved only once it has worked. If a link fails on a signed-in device, the page says so, names the
bidder, and hides the controls until "Continue as" is pressed. Phones show the name. Staff get the sign-in form, with the reason.

**Cost.** One more request for a `#token=` link.

**Tests.** In the browser, "a link that fails says so".
