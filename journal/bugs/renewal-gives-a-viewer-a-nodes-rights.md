# A renewal gave a viewer a node's rights

Found by a model tester.

## How it showed

A viewer's config was sent for renewal with a node's certificate, which the console shows to anyone. It came back with a working key for that node.

## Cause

`renew_certificates` asked only whether the cluster had issued the certificate.

## Fix

Each certificate needs its key, and both of a config must name one holder. A key's file states its own public half, so comparing that with the certificate is not enough: OpenSSL's pairwise check must pass too. `renew` prints the holder and the role.

Three more ways to regain rights went with it:

- A revoked node's config was renewed without a word. That now needs `--trust-again`.
- After a renewed certificate was revoked by its id, the one before it could still be renewed. That needs the same flag.
- `enrol admin founder` made a name that `revoke` refuses. The name is refused.

While the cluster does not answer, a node's config is still renewed, with a warning. A cluster whose certificates have all expired has no other way on.

## Test and cost

`Renewal.NeedsTheKeyOfEachCertificate`, `Enrolment.GivesNobodyTheNameThatCannotBeRevoked`, and `test_revocation.py`.

A script that renews a revoked node's config needs the flag.
