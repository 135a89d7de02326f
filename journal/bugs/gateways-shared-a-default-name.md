# Gateways on cloned machines had one default name

**Found by** a separately run test of the operator's tools, by reading the code.

**How it would show.** Owners pool signs of sickness, and keep probations, by a gateway's name. A sound gateway would answer for the refusals of its namesake. This was not run.

**Cause.** The default was the host name and port, which cloned machines share, as do two gateways on different addresses of one machine.

**Fix.** The name ends in a hash of the machine's first hardware address and the address that it listens on. A random mark or the boot id would have let a gateway escape its probation by restarting or rebooting.

**Cost.** Default names in the status and the logs are longer.

**Test.** `GatewayNameTest`.
