# A retried edit of a lot got another answer

**Found by** the test of stored data, during the upgrade to 0.7.0.

**How it showed.** A retry of `POST L/edit` showed the lot as it was by then. An edit that had changed nothing could undo a later one when it was retried.

**Cause.** The gateway answered an edit that changed nothing without asking the ledger about its key.

**Fix.** Every edit goes to the ledger. Attaching photographs keeps the shortcut, since a whole folder is sent again as a matter of course.

**Cost.** An edit that changes nothing counts as a write, as a `PUT` does.

**Tests.** `EditRetryApiTest`.
