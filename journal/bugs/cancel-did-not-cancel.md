# Cancel closed a dialog whose request then took effect

**Found by** a separately run test of the staff pages, with a frozen gateway.

**How it showed.** The clerk confirmed Withdraw and pressed Cancel after 2 s. The dialog closed, and 6 s later the lot was withdrawn for
good. The console's log never listed W, V or L.

**Cause.** Cancel and Escape only removed the dialog.

**Fix.** A request that has left cannot be called back, so the dialog stays until its answer and says that it is too late to cancel. Escape
is stopped at the key, because Chromium lets a page refuse only the first of two `cancel` events. The console logs each correction.

The first attempt held every dialog open. But the bidder's confirmation and G only read before they act, and can truly be cancelled, so
they still are.

**Cost.** With no gateway answering, a dialog can stay for about half a minute.

**Test.** `clients/web/e2e/keys.js`.
