# A delayed N confirmed a hammer that its clerk never saw

**Found by** a separately run test of the staff pages, with two consoles and a frozen gateway.

**How it showed.** One clerk saw a hammer to Alice and pressed N. The other reopened the lot and hammered it to Bob. The N then arrived, and
sold the lot to Bob.

**Cause.** `open` acts on two lots, and named the version of only the new one.

**Fix.** `open` may also give `last_lot` and `last_version`, and the console always does. In format 3 it is refused as `stale_version` if the
current lot is another or has changed, unless no lot has been offered yet. Sending `confirm` and then `open` would not do: a late `open`
would still confirm whatever hammer it met.

**Cost.** Two fields in the log. While an upgrade from 0.3.0 is incomplete the console leaves them out, since they would be refused, and N
is unguarded as before. So is a program that does not send them.

**Tests.** `RostrumTest.aLateOpenConfirmsNoHammerThatItsClerkNeverSaw` and `clients/web/e2e/keys.js`.
