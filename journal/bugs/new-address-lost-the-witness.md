# A sole ledger with a new address waited for a vouch

**Found by** writing a script that put a relay in front of a ledger.

**How it showed.** A cluster's only ledger was restarted with another `--advertise`, and served nothing until a vouch. That it had just been founded was a false lead.

**Cause.** A witness is filed under the folder and under the name and address, and speaks only if the two agree. A new address had no file, so the start counted as a
reboot. Peers would have proven the node, but it had none.

**Fix.** The witness notes the address at which its folder last ran. It follows to an unused one if it would have spoken at the last.

**Cost.** One more small file. It trusts nothing that a restart at the old address would not.

**Tests.** `NodeWitnessTest`. One case had demanded silence after a return to an earlier address. It now demands the newest sync's mark, which an old disk lacks just the same.
