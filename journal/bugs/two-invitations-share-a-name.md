# Two invitations share a name

**Found by** a model tester, before any release had invitations. **State:** fixed in part.

## How it showed

An administrator invited `db7` to `payroll`. Before that host joined, the administrator of `dev-*` invited `db7` too, and both joined.
A name has one record, so her splitter's announcement replaced the other's. The alert that `payroll/wal` could not be protected went, and the group showed as `protected`.

## Cause

A name counted as taken only once it had a certificate, and that was checked only when the invitation was made.

## The fix

An open invitation takes a name as a certificate does. `join` checks the name again, with the rights of the inviter's certificate, since it may have been given to another meanwhile.

Ending a name's earlier invitations with each new one was the other option. It misses a host that is enrolled with the cluster file in between.

## What is left, by reading

- A limited token's invitation is checked at `join` with the rights of the token's maker, which may be wider.
- A limited administrator may invite the name of a revoked host, even if other groups still have volumes of that name.

## Tests

`test_a_limited_invitation_does_not_share_a_name_with_another_groups_host` tries both orders. `tests/known_issues/fixed/two-invitations-share-a-name.py` is the case that showed it.
