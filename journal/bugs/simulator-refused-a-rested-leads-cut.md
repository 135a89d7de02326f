# The simulator's check refused a rightful cut

**Found** by seed 1000000986, as `SPENDING_LIMIT`. A lot of a sealed sale was offered again, with a leader whose maximum was 1,000. Her other bids then used up the sale's default limit, and her maximum was cut to the price when the lot opened.

**Cause.** The check was wrong. Such a lead uses no limit until its lot opens, but the check knew of only one cause for a cut, which is a restriction by staff.

**Fix.** It also allows an `over_limit` cut of the lead that a sealed sale's lot opened with, if that bidder's bids in the sale add up to more than the limit. A lot and its re-offers count once.
A second reader agreed that the rules were right, but found the check less strict than it could be: it counts lots that the bidder had lost, and does not check how deep the cut was.

## A second such check

Seed 1000001166 then failed as `ONE_SETTLEMENT`. A platform named the buyer of lot `1-R`, which had since been offered again twice and sold at the same price, and the books had `1-R-R-R`.
A row goes to a lot's last offering on purpose, since a platform knows only its number. The check now takes the offering from the histories, requires it to be that lot or a re-offer of it, and holds the books to that offering and to the platform's price.

## A third

Seed 1000001278 failed as `LINKED_LOTS`. A timely bid was applied 189 ms after its lot's end, and so was dated 1 ms before that end. In the same millisecond staff voided another lot of its closing group, which was therefore not extended.
The check took the bid's date for its place in the log. It now passes over only a bid that is dated so, beside a lot that staff closed no later than the bid's next event. That the void came first is inferred from the two histories.

A second reader agreed that the rules were right in the last two cases too, and that neither check is as strict as it could be. The platform's should require the offering that was last at the time. The group's should compare the two events' places in the house's log.

All three have since been [made strict](../stricter-checks-of-0.8.0.md#the-simulator), by reading the sale's log.
