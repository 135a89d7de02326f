# The check of photographs passed over a typed address

**Found by** a separately run test. `gavel restore --check` said that the archive had every photograph when it had none, in 3 runs of 3.

**Cause.** It knew a photograph only by the address that an upload gives, which ends in `?name=`. Staff can type the same address without that, or with a host, and pages show it all the same.

**Fix.** The check and backups find the id as the gateway does when it decides who may see a photograph. The stricter reader is deleted. An address of that shape on somebody else's server is now reported as lacking.

**Test.** `PhotographCheckTest`.
