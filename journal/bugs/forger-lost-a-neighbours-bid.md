# A forger could make a timely bid under a new key lose

**Found by** a review of the promises. The fix for [late closes](forged-tokens-delayed-closes.md) had added an exception to the seventh.

**How it showed.** A bid came in a lot's last second, under a key that the gateway had yet to fetch. A forger could make it lose in three ways:

| The forger | Her bid |
|---|---|
| Had sent one bid from her address in the last five minutes | Waited, but no close waited for it |
| Had filled the [room for waiting bids](forgers-filled-the-room-for-waiting-bids.md), from her address or from many | Got 503, with no time back |
| Had used up her address's rate. Nobody had noticed this one | Got 429, with no time back |

**Cause.** The first traded a lost bid for a prompt close, which is the wrong way round. The other two rested on a wrong proof: that time given back for an unchecked bid lets anyone extend any lot.
That holds only if it is given at once. A little later the gateway knows something that no forger controls, which is whether the provider had a new key.

**Fix.** No sender is distrusted. A bid that is refused unchecked holds its sale's closes as a kept one does (`KeyWait.turnedAway`). If its provider shows a new key within that wait, the sale's ends move for the retry.
Otherwise they do not. One hold stands for all of a sale's refusals in 100 ms, so a flood takes no more memory than a trickle.
The provider must be the sale's own house's, or one house could keep another's lots open by changing keys.

On real processes, with the key published 0.2 s after the end, in one run each:

| Case | Before | After |
|---|---|---|
| One forged bid came earlier | 409 | 201, and the end did not move |
| Forged bids use up the rate | 429, 429, 409 | 429, 201. The end moved by 4.6 s |
| Forged bids alone, and no new key | The end did not move | Nor did it now. The close was 2.3 s late |

**Cost.** One address can again make every close of a sale 2.3 s late. A forger whose flood meets a true change of keys can move that house's next ends by a few seconds.
A lane keeps at most 64 such holds for sales whose lease it does not know of, since anyone can invent sales.

**Tests.** `NewKeyApiTest`.
