# Where the time goes

## The questions

They were written before the machines were borrowed. Only the full size has a slowest of 22 machines, and closes that wait for all of them.

1. In the full storm, how long does each phase take on half, 90% and all of the machines, and what do they do meanwhile?
2. What is the least that these machines could need, once one slow reader no longer holds up the bare loop?
3. Does anything that a machine can see before a storm foretell that it will be last?
4. Why did 1 to 3% of pages lose their streams before the bids, in 2 of 11 earlier runs?
