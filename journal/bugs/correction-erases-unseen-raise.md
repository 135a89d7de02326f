# Lowering a maximum erased a raise that the clerk had not seen

**Found by** a separately run trial of the pages in a browser.

**How it showed.** A clerk began to lower Ada's 320 to 300. Ada raised it to 900 and got her receipt. The clerk confirmed, and Ben's 350 took the lot. A void did the same.

**Cause.** A raise must be invisible to rivals, so it changes no version. It was no write of staff's, so it changed no revision either.

**Fix.** From format 5, a raise takes the sale's next revision, which only staff can read. A lower maximum, a void or a withdrawal that is based on an earlier one is refused.
So is one that names only a version at which a raise was made, since Gavel cannot tell whether its sender saw that. A strike keeps the raise, a lower reserve only lets it act, and the rostrum checks the maximum as it stands, so those need no guard.

| Other way | Why not |
|---|---|
| Name the maximum in the request | Programs that already send `based_on` would stay unguarded, and a void has no maximum to name |
| Give a raise a version | Rivals would see it |

**Cost.** An entry with a raise also writes the sale's state. A program that sends only `version` must add `based_on` to act after a raise.

**Tests.** `UnseenChangesTest`.
