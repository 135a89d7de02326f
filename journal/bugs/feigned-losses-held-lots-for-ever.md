# Brief feigned losses escaped their bound

**Found by** a separately run test of [the new check for lost bidders](../lost-bidders.md).

**How it showed.** Every 3.5 s, one bidder opened streams from three addresses at each of two idle gateways, and dropped them. Lots stayed open far beyond the allowance of two minutes.

**Cause.** Only the time in which bidders seemed shut out was charged, which was half a second in each round. So the allowance outlasted its ten minutes, and was renewed.
But after each round the gateway had to rejoin, which takes up to `--drain-seconds` with no client, and each round earned a grace.

**Options.** A fixed window of two minutes from the first loss is simpler. But then one false alarm of a second would leave a real failure unnoticed for the next eight minutes.

**Fix.** The charge runs on after each loss, for the time to rejoin and 10 s more.

**Cost.** A false alarm uses 15 s of the allowance by default, and 40 s with the Kubernetes files.

**Test.** `LostBiddersTest.briefLossesCannotBeSpreadOverTheWholeTenMinutes`.
