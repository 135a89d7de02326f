# A store that was known to have forgotten still proved an old disk

**Found by** reading, and by the model's `STORE_FORGETS`. [No rule can end it wholly](../logged-absence.md#what-no-rule-can-do).

**How it showed.** In the simulator, C was logged as absent and B was cut off. A wrote its release, and committed a bid with C. Both stopped, the store lost its newest objects, and A came back on an old disk. A and B went on without the bid.

**Cause.** B had written a release of its own at about the same time, and wrote it again every 5 s. But it drew nothing from finding it gone.

**Fix.** A replica that finds its release gone first writes one for each fellow, since the store may have lost those too. A survey then waits for every member, as if nothing had been forgotten. That needs no new message or rule in the survey, and a release can only make a shard wait.

**Not built.** Gateways know nothing of releases, so they could witness only as [further parties to the survey](../logged-absence.md#the-proof-for-any-third-parties). That fails whenever one dies with A's machine.

**Cost.** A released replica lists one more folder every 5 s. After a store has lost objects, a fellow's reboot waits for the absent member.

**What remains.** The bid is still lost if B could not reach the store, has restarted, or has yet to look again when A returns.

**Tests.** In `LoggedAbsenceTest`: `aStoreThatASurvivorKnowsToHaveForgottenProvesNoOldDisk`, and `oneThatNobodyKnowsToHaveForgottenStillDoes` for what remains.
