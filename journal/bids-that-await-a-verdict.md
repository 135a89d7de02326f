# Time for a bid whose token could not be judged

**Problem.** A bid waits up to 2.3 s for its token to be judged, and meanwhile delays its sale's closes. It may be forged, so running out moved no end.
That lost true bids to [a gateway's clock](bugs/clock-jumps-lost-a-timely-bid.md) and to [a slow provider](bugs/slow-provider-lost-a-timely-bid.md).

**Rule.** A bid that is refused unjudged, after its wait or for want of room, moves its sale's ends if it can show what no forger can bring about. That is a true signature while the clock is in doubt, or a new key from its provider. `KeyWait.Wait` keeps the rule for both ways of refusing.

| Option | Verdict |
|---|---|
| Move the end for every such bid | Anyone could keep a sale open while a provider hangs |
| Ask whose the sale is as each bid begins to wait | One jump in a storm would add a read to every bid, though nearly all are placed after 1.5 s |
| Keep the bid waiting for the fetch | Its answer would come after 3 s |
| Keep each refused token, to check it by the new keys | It is exact, but forgers would choose how much memory that takes |
| **Answer on time, and keep the oldest bid's hold for each sale until the fetch under way has ended** | Chosen |

**Cost.** While a provider is slow or hangs, a forger can delay closes by up to 10 s more than the 2.3 s. If the fetch brings a new key, a forged bid moves the ends once, as one that was turned away already could.
While a gateway's clock is in doubt, a token that has truly expired or been revoked earns its house's sale that time too.

**What went wrong.** Two tests of forgers ran 3 s of simulated time within one real fetch, which so counted as slow. They now wait for it.
