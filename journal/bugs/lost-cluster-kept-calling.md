# A lost cluster went on calling the receiver and webhooks

**Found by** reading the event feed.

**How it showed.** A cluster that a restore had replaced, and that could not reach the store, posted its events for ever. They could come after the `history_lost` that disowned them.

**Cause.** A node stopped only once it saw the seal. It gave up on a silent store after 3 s, because it had to keep calling or [lose the receiver](rehearsal-took-the-receiver.md).

**Fix.** That reason is gone. A node now sends charges and events only while its last listing of the store succeeded and showed no seal. Checks of the books and a recovery's marks still go out, since a vouch with `--without-archive` needs them and they charge nobody.

**Cost.** Webhooks, and retries of archived charges, wait while the store is down. A webhook's `failure` says why, and the feed can still be read.

**What is left.** A node lists every 2 s, and takes a hung store for failed after 15 s. Calls can begin within that time of the cut. No bound helps with a call that is already in the network, so a webhook that must be exact should check `Gavel-Cluster`.

**Test.** `ArchiveRestoreTest.aLostClusterThatCannotReachTheStoreCallsNoReceiverOrWebhook`, and `aLiveClusterCallsThemAgainOnceTheStoreAnswers`.
