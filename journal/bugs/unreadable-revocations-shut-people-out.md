# An unreadable list of revocations shuts people out

**Found by** a model, by reading its own [fix](rot-in-an-old-revocation-list-shuts-everyone-out.md). **State:** open.

## How it showed

If the newest list of revocations cannot be read after etcd is recovered, people are shut out, and `status` does not say why. After a second loss of etcd, the partial list is trusted.

## Cause

Access fails closed while that list is missing, and only etcd records that a later list is partial.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
