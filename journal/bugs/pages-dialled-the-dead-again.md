# Pages dialled the dead again

**Seen.** A separately run test killed a zone, with one gateway of two and one broadcaster of two. The median page had a stream again after 0.6 s, but about one in a hundred took 10 s, though its list held two live addresses.

**Cause.** After a refusal, a client skips a random number of addresses, so that a dead machine's clients do not all go to its neighbour. In a short list the skip can wrap round to an address that has already refused. Each try doubles the wait, up to 5 s.

**Fix.** Within one search, an address that has refused waits until all the others have been tried. The pages, the load tool's pages and the Java client all do this.

**A wrong guess.** I first counted the lost connection's own address as having refused. An existing test showed that clients are meant to come back to it, since a lost connection need not mean a dead machine. It now costs at most one more dial.
