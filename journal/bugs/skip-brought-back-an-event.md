# Skipping a second event brought back the first

**Found by** a separately run test of the houses' connectors.

**How it showed.** A server refused two events of one page. Skipping whichever `failure` named went back and forth for ever.

**Cause.** Any change to a webhook started it again at the beginning of its page.

**Fix.** A change that keeps the URL and the types keeps the place in the page.

**What is left.** A new owner starts the page again, so an event may have to be skipped once more.

**Test.** `CourierTest.aChangedWebhookKeepsItsPlaceInThePage`.
