# A second process at a stopped fellow's address did not stop

**Found by** a separately run test of the core.

**How it showed.** A copy of the disk of the directory's owner is started, under the same name, at the address of a node that is down. It still ran after 30 s, in four runs of four.
In three, `gavel status` said NOT SERVING and suggested a vouch, while bids were taken. No receipt was lost.

**Cause.** It dialled the fellow's address and reached itself, so it had a link under the owner's name, down which it sent its reports. The real owner never heard them, and so never
told it to stop. The status kept the last answer under each name.

**Fix.** A link under a node's own name never stands for that name, so a message for a namesake goes to the namesake's address. Of two answers under one name, the operator's
commands keep the one from the address that the directory lists. It costs nothing.

**Tests.** `PeersTest.aNamesakeIsCalledAtItsAddressThoughThisNodeHasALinkToItself` and `SurveyTest`. The case that first showed it, on real processes, now ends with "already running".
