# `--same-goods` in a file of options refused a list of bidders

**Found by** a separately run test of imports.

**How it showed.** The answer was that the parameter is unknown.

**Cause.** The command sent it with every kind of file.

**Fix.** It goes only with a catalogue.

**Tests.** `LocalClusterIT`.
