# A partial resend ended the report of lost books

**Found by** a separately run test of the operator's tools.

**How it showed.** A house went from A to B and back to A, which then lost its books. A resend since the return left out A's first spell, and yet the status became healthy.

**Cause.** A resend chooses charges by time, but cleared the positions of every URL that it reached.

**Fix.** It clears them only if it covers the URL's earlier spells too. `--since` is now described as the time at which the system first took over. B keeps its own charges in such a resend.

Sending the first spell unasked was rejected. Another system may since have taken the URL, and its buyers would be charged twice.

**Cost.** In that case the report can be ended only by giving the new system a URL of its own, with `replaces`.

**Test.** `ReceiverSwitchTest.booksThatAHouseReturnedToStayLostUntilTheirFirstSpellIsResent`.
