# About 5,100 pages filled a lane that was planned for 12,500

**Found by** a separately run stress test.

**How it showed.** Each page watches 49 topics, and from the 5,102nd visitor on, watches were refused.

**Cause.** One limit of 250,000 stood for both watches and the topics behind them, though a watch of a topic that is followed
already costs little.

**Fix.** A lane takes a million watches, of at most 250,000 topics. Watches of one topic share its key.

**Cost.** By estimate, about 130 MB of heap for a full lane.

**Tests.** `ScreenTest.aLaneHasRoomForAsManyPagesAsAGatewayHasConnections`.
