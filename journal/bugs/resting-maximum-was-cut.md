# A resting maximum was cut or dropped for a lead elsewhere

**Found by** a separately run test of format 7's fixes.

**How it showed.** While Ada led another lot, staff lowered the reserve of a put-back lot that she led, or struck somebody else's bid on it. Her maximum was cut or dropped for good, though she then lost the other lot.

**Cause.** A resting lead used none of her limit, but a lowering and a replay still checked it against that limit.

**Fix.** Neither checks a limit or an either/or group while the lead rests. The opening does, as it did already. Putting off the price's rise until the opening was considered, but it would leave a maximum over an unmet reserve, which no other lot has. A second offer of a closed lot still checks each bid at once, since its bidders may have bought much since.

**Cost.** An upcoming lot may show a price that falls at its opening, if its leader cannot buy it then.

**Tests.** `StandingsTest.aRestingMaximumMeetsALoweredReserveAndIsCheckedAtTheOpening`, `StandingsTest.aRestingMaximumIsCarriedWholeAndIsCheckedAtTheOpening`, `TwinTest`.
