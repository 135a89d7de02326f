# A bidder's correction of their name or email was answered 200 and dropped

**Found by** a separately run test of the rules.

**How it showed.** The answer, and the invoice, had the old email.

**Cause.** A bidder's request fills only empty fields, so that it never overrides staff.

**Fix.** In format 3 one that differs is refused as `bidder_exists`. Nothing records who gave a stored name, so it cannot be saved safely.

**Cost.** Only staff can correct it, as before. A program that registers at every sign-in with a name that staff have changed now gets a
409.

**Tests.** `RefusalsTest.aBiddersChangeToTheirEmailIsRefusedRatherThanDropped`.
