# Backdated delete markers defeat `--as-of`

**Found by** a model, by reading its own [fix](backdated-versions-defeat-as-of.md). **State:** open.

## How it showed

A backdated delete marker, or a version that is forged with the encryption key, defeats `--as-of`. An object that is both unlisted and hidden cannot be locked.

## Cause

A version is passed over only if it does not authenticate, and a marker has nothing to authenticate. An unlisted object is found only by its name, which gives its newest version.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
