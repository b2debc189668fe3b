# A fill overwrites what it cannot tell from its own

**Found by** a model, by reading its own [fix](../proving-a-half-filled-disk.md). **State:** open.

## How it showed

A resumed fill overwrites another program's zeros, and its data in a range that was being filled at a kill. It also overwrites an acknowledged write if power fails within 200 ms and that entry of its map rots.

## Cause

Zeros are what an unfilled range holds, and a range that was begun may hold anything. A rotten last entry looks like one that a power cut tore, until the note is newer.

## What was tried

This is what that fix leaves. Nothing more has been tried.

## Test

None has been written.
