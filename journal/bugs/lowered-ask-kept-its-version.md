# An ask that a strike lowered kept the lot's version

**Found by** a separately run test of the core, once in four recorded runs.

**How it showed.** A re-offer's history had two `ask_set` events under version 6, for 1,093 and for 200. A reader of the history or the feed saw one version with two states. No stream showed that version.

**Cause.** When only a struck bid had taken a raised ask, the replay drops that ask. Format 5 also logs the drop, so that a later strike knows of it, but the lot got no new version.

**Fix.** It gets one. Format 4 logs no such event, and replays as it did. The other places that change the clerk's ask do so with a new version.

**Cost.** None.

**Test.** `RoomReplayTest.anAskThatAStrikeLowersHasItsOwnVersion`.
