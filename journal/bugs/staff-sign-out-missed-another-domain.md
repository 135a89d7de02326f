# Staff's sign-out did not reach a gateway on another domain

**Found by** [a test of signing in](../checking-sign-in.md).

**How it showed.** At that gateway, one press signed the next person in as the last, who might be an admin.

**Cause.** The provider was made to ask who it is only where a cookie recorded the sign-out, and a cookie stays in its domain.

**Fix.** Staff's sign-ins always make it ask. Opening a window at each other domain, as a bidder's sign-out does, would miss a gateway that is down and a tab that is only closed.

**Cost.** Staff give their password in each new tab.

**Tests.** `shareADeviceAcrossGateways` in `clients/web/e2e/sign-up.test.js`, which deletes the cookie.
