# An emailed bidder's id confirmed a guessed address

**Found by** reading the design of emailed links.

**How it showed.** Anyone who saw an id, in an export or in the books, could test a guess at its address, even after an erasure.

**Cause.** The id was a plain hash of the house and the address.

**Fix.** From format 7 the directory records a random salt with a house's first sale, and never replaces it. The gateway draws it, since a ledger's work must be repeatable. It is a fact of the directory, so backups, the archive and restores carry it, and no route shows it.

| Option | Verdict |
|---|---|
| A key made from the token secret | That secret is replaced now and then, and every bidder would become another person |
| A salt for every house, and the old id for whoever has a profile | Someone who has only bid has no profile, and nothing lists such bidders. They would lose their lots and their bars |
| A salt that is drawn at the first emailed link | It cannot tell a new house from one that has already sent links |
| **A salt with the first sale** | Built. A link needs a sale, so no id of that house can exist yet |

**Cost.** Each request for a link reads the directory once more.

**Left.** A house with a sale from before format 7 keeps its unsalted ids, for new bidders too. A recovery that loses the salt and keeps that first sale gives the house unsalted ids, so whoever signed in before the loss becomes another bidder.

**Tests.** `EmailedLinkApiTest.anIdConfirmsNoGuessAtTheAddressUnlessItsHouseIsFromBeforeSalts`, `LocatingTest.onlyAHousesFirstSaleGivesItASalt` and `RecoveriesTest`.
