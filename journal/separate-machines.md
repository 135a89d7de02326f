# 0.5.0 on separate machines

## The questions

Each was written before its machines were borrowed. One machine cannot answer any of them: loopback has no queue, delivers a packet inside `send`, and its 32 cores
hold two gateways with their pages.

1. **What does a two-core gateway wait for on a real network?** Is the default of two lanes better there than one, and how far is the pacer from a bare write loop on the same machines? Four gateways are enough.
2. **Does an evening slow down when three others run beside it, and some machines are sick?** That needs about 100 machines in four cells.
3. **What is the bid-to-screen p99 of 300,000 pages on 24 two-core gateways,** beside the floor and 0.4.0, and how soon are they current when one gateway or eight die?
