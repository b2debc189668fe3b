# `verify` never ended while the store was down

The first check by model testers found it. The node's pass failed, the splitter's client took that for a passing error and asked again, and the new pass answered "not yet", which reset its patience.

The node now answers that the pass has stalled, and why, and `verify` exits with 3. The store's client has had its retries by then. A limit on "not yet" would have ended passes that only wait for their turn. Rollbacks and background comparisons try again by themselves, as after any error.

`Verify.EndsWhileTheStoreIsDown` shows it.
