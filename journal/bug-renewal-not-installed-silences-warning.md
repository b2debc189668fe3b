# A renewal that is not installed silences the warning

**Found by** a model in the first check of 0.2.0. **State:** open.

## How it showed

Renewing a copy of a config ends the warnings for the certificate that is still in use.

## Suspected cause

The warning goes by a name's newest certificate, and not by the one that is in use (`node/access/credential_list.cc`).

## Test

[`renewal-not-installed-silences-warning`](../tests/known_issues/truth/renewal-not-installed-silences-warning.py) is expected to fail.
