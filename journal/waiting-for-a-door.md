# A close waits for a jammed door, and only a bid that was kept out moves it

**Problem.** In three of four full-size storms with two small gateways and no fault, [ends moved by seconds](bringing-the-room-back.md). One connection had waited 0.5 s for its handshake.
That marked the door as jammed for 2 s, and [every sale that was due within 2 s more](one-outage.md) got a gap. So a wait that was over 3.9 s before an end moved it, whoever had waited. Nothing logged the cause.

## The mechanism

With no fault, a jam at half the ways in now makes a close wait. It waits until those lanes have read their input through 1.5 s after the end. By then each connection from before the end has been reset, or has had 0.5 s for its handshake and its bid.
A lane also reports how late the jam can have kept a bid out (`DoorWaits`), and only ends before that time get a gap:

- A bid or a clerk's dated command arrives on a connection that waited over 0.1 s. The time is when it was read.
- A connection of either kind waits 1 s, at which a request is reset. The time is 2 s on, for its retry.

Waits and gaps use the same allowance as gaps did, so a stranger can hold a lot no longer than before. Nothing changes after a fault. A lane logs a warning as each jam begins.

| Option | Verdict |
|---|---|
| Raise the 0.5 s | Bids that waited less than the new limit would lose |
| Count only the line that may bring bids | Pages' reads share that line, so it would still move ends for nobody |
| Date a bid from when its connection came, as a span | Such gaps have no allowance. A bidder with a flood could keep a lot open, [as without TLS](unread-input.md) |
| The lane holds its watermark for its oldest waiting connection | Closes would wait less, but for any one jammed gateway of many, and for as long as a flood lasted |
| Count a bid only if it waited 0.5 s | A bid that waited 0.4 s in a jam was covered before, and would now lose |
| Wait, and move the end on evidence | Chosen. Only this was built |

## Results

`JammedDoorsTest`, in the simulator, with waits of up to 0.7 or 0.99 s:

| | Before | After |
|---|---|---|
| A jam of 1 s, from 3.5, 1.5 or 0.2 s before the end | The end moves | It stays, and the close is under 1.8 s late |
| A bid waits, and gets in before the end | The end moves | It stays |
| A late bid that did not wait | It counts | It is refused |
| A timely bid waits 0.15, 0.6 or 0.99 s, and is read after the end | It counts | It counts |
| A connection is reset after the end, and its bid comes 1.8 s later | It counts | It counts |

This was not run at full size. A storm whose jam delays real bids across the end still moves that end, as it must.

## Cost

- A close in a jam, or within 2 s of one, is up to 1.7 s late.
- A client that hangs up after less than 1 s at the door, or whose handshake then takes so long that it is 1.5 s behind in all, no longer moves the end. The bundled clients do not hang up so soon.
- A jam that begins in the last 0.5 s is declared only after the close, so a bid that waits in it is lost. A separately run test saw that once, and `JammedDoorsTest` pins it. No fix was tried.
- A delayed bid in any sale counts for all that are due, and so does a late one while their closes wait.
- Each bid costs one more look at the clock.
