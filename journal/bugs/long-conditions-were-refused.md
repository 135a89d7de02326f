# Conditions of sale within their limit were refused

**Found by** reading.

**How it showed.** They may have 100,000 characters, but text of three bytes a character got 413.

**Cause.** The route had the usual limit of 256 KiB for its body.

**Fix.** Its limit allows for the longest way in which JSON can spell each character.

**Cost.** Such a save waits for room with the other large bodies.

**Test.** `ConditionsApiTest.theLongestConditionsFitInAnyScript`.
