# Faults that are common in auction software

Random tests meet these only by chance, so each has a test of its own. "Browser" is `clients/web/e2e/`.

| Case | Test |
|---|---|
| States arrive out of order, and then a late "leading" receipt | Browser: "old states and a late receipt" |
| A last-second bid under the leader's maximum | Browser: "a losing bid is saved and outbid" |
| A tap on a button that has just appeared or changed | Browser: "a tap within 400 ms", which sets the page's stopwatch |
| A reload through another gateway after an extended lot's old end | Browser: "an extended lot is open" |
| Devices whose clocks are 10 s out; a late refusal | Browser: "slow and fast devices" |
| The owner dies between a booking and its log entry | `LoadIT` with `kill-owner-settling`; the simulator's `ONE_SETTLEMENT` |
| Three maximums, one invoice | `MoneyTest.onlyTheWinnerIsInvoiced` |
| A reserve that is not met | `ClosingTest`, `StreamNoticeTest`, `StaffApiTest` and the browser's evening |
| A hammer that crosses a bid | `RostrumTest.aHammerThatCrossesANewBidIsStale` and the browser's evening |
| Five minutes without a quorum | `GapsTest.aSoldLotIsUnchangedByALossOfQuorumAndTheNextGetsItsTimeBack` |
| Summer time, and the hour that autumn repeats | Browser: "a London sale"; `ClosingTimesTest` |
| A list of bidders without optional columns | `BidderListTest`, `BiddersTest`, `LocalClusterIT` |
