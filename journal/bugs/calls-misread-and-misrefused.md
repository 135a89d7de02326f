# Calls took placeholders for numbers, and refused the wrong things

**Found by** a separately run test.

**How it showed.** `N/A` replaced a client's number. A client whom the house had approved was refused. A withdrawn lot was blamed on the Bidder cell.

**Cause.** Calls had their own reading, their own search for a client, and a late bid's words.

**Fix.** A placeholder is empty, and a cell with no figure is refused. Clients are found as for a bid. A closed lot is named with its status, and refuses no row that changes nothing.

**Cost.** A call registers a client whom the house has approved.

**Tests.** `CarelessFilesApiTest.aPlaceholderKeepsATelephoneNumber`, `CarelessFilesApiTest.aCallBooksAClientWhomTheHouseHasApproved`, `CarelessFilesApiTest.aRefusedCallNamesItsCauseAndOneThatStandsNeedsNoOpenLot`.
