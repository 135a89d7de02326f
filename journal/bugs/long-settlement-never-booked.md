# A long settlement was never booked

**Found by** a separately run test of 0.7.0.

**How it showed.** A lot had the most metadata, the longest consignor and 12 charges, all in characters of four bytes. The bundled receiver answered 413 for ever, and the lot's cancellation and re-offer waited behind it.

**Cause.** The receiver took bodies of 16 KiB, a limit from before settlements had `metadata` and `lines`.

**Fix.** It takes 32 KiB, and the manual asks that of every receiver. Every text at its limit comes to about 25 KiB, counting six bytes for a control character. 64 KiB was proposed, but each of a stranger's connections can hold a body, and the receiver's heap is 256 MB.

**Test.** `ReceiverTest.theLongestSettlementThatTheRulesAllowIsBooked`. It repeats the limits, since the receiver cannot depend on the rules, so a new field must be added there too.
