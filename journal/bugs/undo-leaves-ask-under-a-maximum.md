# Z left a mistyped ask that lay under the leader's maximum

**Found by** a separately run attempt to break the fixes to the console.

**How it showed.** A maximum of 500 led at 100. The clerk asked 450 by mistake and took it. Z and Enter struck the bid, and the ask stayed at 450.

**Cause.** Z chooses a bid together with its ask only if the ask was a rise. It compared the ask with the earlier bid's amount, which for a maximum is not the price.

**Fix.** It compares it with the price.

**Tests.** The browser test "Z takes an ask with its bid when it rose over the price, though not the maximum".
