# `up --no-demo` dropped the pages' failover, and could leave guest sign-in open

**Found by** a separately run test of access and deployment.

**How it showed.** Pages knew no other gateway. On a running demo the command succeeded, and the running gateways still signed anyone in.

**Cause.** `--peer` was written only with `--demo`, and `up` starts only stopped nodes.

**Fix.** `--peer` is always written, and `--no-demo` is refused while a gateway of the demo runs.

**Cost.** None.

**Tests.** `LocalSettingsTest.gatewaysKnowEachOtherWithoutTheDemo` and `MistakesIT.noDemoIsRefusedWhileGuestsCanSignIn`.
