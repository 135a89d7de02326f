# The Java client lost an outbid on a re-offer

**Found by** a separately run test of the clients.

**How it showed.** After a strike the listener got `leading` for the re-offer, and the link dropped. A rival bid before it returned. The new price came, but no `outbid`.

**Cause.** The client learned of leads from standings and receipts. A gateway follows a re-offer before the client has asked to watch it, and then sends the notice with no standing.

**Fix.** A `leading` notice counts as a leading receipt does. **Cost:** none.

**Test.** `LotStreamLeadTest.reportsItAlsoIfOnlyANoticeToldOfTheLead`.
