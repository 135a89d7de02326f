# Which known issues have a fix left

Each of the README's issues was read again for a loss or a wrong answer. Those below remain. For most the argument has one form: two runs give a process the same inputs, and in one of them it must go on.
This is reasoning, and no new run was made for it.

| Loss or wrong answer | Why no fix is left | The nearest thing, and its price |
|---|---|---|
| A recovery lacks receipts from lost history | Every copy of them is gone | A receipt could wait for the archive. Each bid would then take a store's round trip, and bidding would stop with the store |
| An archive's newest objects were deleted | It is then byte for byte an archive whose cluster died sooner | The books show a settled close that it lacks, if an operator gives them to the restore. Demanding them would stop a restore whose receiver is lost too. Without them, the receiver still refuses a second charge |
| Former members on old disks are believed | [They hold and hear what they would after a power cut](old-disks-of-moved-shard.md) | An operator's word after every power cut |
| A process with no pin believes the wrong cluster | [It has the inputs that it would have if that were the right one](../cluster-id.md#what-is-left) | The pin. Writing it unasked fails on read-only secrets, and would shut gateways out of a real restore |
| A wiped sole founder founds again | [It has the inputs of its first start](wiped-founder-founds-again.md) | `gavel init`, which new clusters can use |
| A rehearsal takes the receiver, or a lost cluster bars the restored one | The receiver sees the same calls from a rehearsal beside a live cluster as from a real restore beside a lost one that wakes | The pin. Letting the newest always win would give every rehearsal the books |
| A gateway that reaches a sale but not the directory takes a token that was just revoked | The directory may as well be down | Stopping all bids whenever the directory has no quorum |
| A bidder who ignores `Reconnect`, or whose first request is the bid, loses at a gateway with no lease | [The owner sees the same with or without that bid](../leases.md#the-bidder-who-stays) | Every close waiting for every gateway, as in 0.4.0 |
| A gateway that is just back from a stall loses a bid in a lot's last 0.4 s | [It looked dead](gateway-that-looks-dead.md), and the bid is already passed on at once | A 503 before the lane knows anything would leave a retry less than that time, and send all bidders away after every stall |

The other issues cost time or refuse service, and give no wrong answer: waits after a power cut, crowds, floods, overload, strikes, slow first seconds, strangers who fill a gateway, and [a chosen rate key](forwarded-address-forged.md).
So do the ends that [a refusing gateway moves](../leases.md#what-remains).

Four issues did have a fix: [the guest that is cut off](../lapsed-leases.md), [the lot behind a backlog](outage-moved-lots-not-due.md), [the old list of revocations](../revoking-tokens.md), and [sicknesses that seldom show](../leases.md#sicknesses-that-seldom-show).
