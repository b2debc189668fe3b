# `adopt` fails when etcd leaves one change unanswered

**Found by** the second site's benchmark, which failed now and then on a loaded machine. **State:** fixed.

## How it showed

`adopt` exited with 3, over one change in etcd whose outcome was unknown.

## Cause

A change in etcd is sent once, and one that times out may or may not take effect. An adoption makes many, and gave up at the first such.

## Fix

Each step of an adoption can be repeated, so the node repeats all of it, for 20 s from the first failure. A change that lands late makes the next attempt seem overtaken, so that is tried again too. If it was the last change that landed, the report is the one that had been prepared. Reading back after each change would have needed the same code in six places.

## Cost

With etcd or the store down for good, the failure comes one or two attempts later.

## Test

`SecondSite.AdoptsAlthoughEtcdLeavesAnyOneChangeUnanswered`.
