# One object named `packs` ended the renewal of locks

Found by a model tester.

## How it showed

MinIO leaves `packs/*` out of its listings while there is an object `packs`. No pack's lock was renewed, and `status` stayed green. A period later the nodes' keys could delete them all.

## Cause

A pass renewed what was listed, and never compared that with what is needed.

## Fix

A pass strikes off each needed object as it is listed. It looks the rest up by name, locks the versions that it finds, and fails with `locks-not-renewed`. A name leads only to the newest version, which may be a thief's, so that is no success.
An object under 30 s old may just be listed late. One that is condemned, or on record as lost, may be absent.

If marking fails, what etcd names still counts as needed: each group's catalogue, pages, open segments and last packs. `--as-of` also reads by name a key that no listing shows.

## What else was considered

Deleting the stray object: it may be locked, and may be someone else's.

Our first version also looked up all that a hold names. That is every id that some writers could have used, so one lost pack stalled the pass. An existing system test caught it.

## Test and cost

`LockTest.WhatListingsLeaveOutIsLockedByNameAndFailsThePass`.

A pass reads etcd's catalogues twice more. With `--as-of`, each absent key takes one more request.
