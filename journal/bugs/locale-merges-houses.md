# Under a locale that was not installed, `gavel token` merged names

**Found by** a separately run test of access control.

**How it showed.** With `LANG` naming a missing locale, as ssh often leaves it, `--house Müller` and `--house Möller` gave tokens for one house.

**Cause.** The launcher guarded against the names C and POSIX, but Java falls back to C for any missing locale, and reads every
byte of an accent as U+FFFD.

**Fix.** The launcher asks `locale charmap`, and takes any complaint for the C locale, since one bad `LC_*` spoils them all for Java.
Any argument that still holds U+FFFD is refused, and `gavel token` checks its ids as the gateway does.

**Cost.** One more short process at each launch.

**Test.** `MistakesIT.aLocaleThatIsNotInstalledGarblesNoNameAndStrayBytesAreRefused`.
