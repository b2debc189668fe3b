# A revoked token's job goes on

**Found by** reading, while [its kind](../testers/rights-and-jobs.md) was mended. **State:** open.

A job that has changed nothing yet is cancelled when its user's certificate is revoked, or the certificate that made their token. Revoking the token alone, by its id, does not cancel it.

No fix has been tried, and no test has been written.
