# A lane said `overloaded` for a second after its owner had frozen

**Found by.** The project's own outage drills.

**How it showed.** Where only `no_quorum` and `outcome_unknown` were allowed, some bids got `overloaded`.

**Cause.** A lane whose window was full blamed load until it gave the owner up, after 1 s.

**Fix.** It says `no_quorum` once the owner has missed two beats. Before that a frozen owner and a busy one look alike, and a
crowd that returns with the quorum can truly overload it. Both answers mean that nothing was recorded.

**Cost.** None.

**Test.** `CommandRoutingTest.doesNotSayOverloadedOfAnOwnerThatHasFallenSilent`.
