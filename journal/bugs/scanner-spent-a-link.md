# Merely loading a sign-in link spent it

**Found by** a separately run test of the bidder's page.

**How it showed.** A link was exchanged with no tap, so a mail scanner that runs scripts would use it up, and hold the bidder's
token.

**Cause.** The exchange was made at load, on purpose, so that no live link stayed in a browser's history.

**Fix.** The page asks for a press first. A live link in the history of its own recipient is the smaller risk.

**Cost.** One more tap.

**Tests.** In the browser, "a sign-in link works once", where another device loads the link first.
