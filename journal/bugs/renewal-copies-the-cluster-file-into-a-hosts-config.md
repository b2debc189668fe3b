# A renewal copied the cluster file into a host's config

Found by a model tester.

## How it showed

A host's config with `store.ca = "site/cluster.toml"` came back from its renewal with all of the cluster's keys.

## Cause

It was loaded as the administrator's own config is: each path was read, and saving wrote the content back inline.

## Fix

`load_foreign_config` keeps every path as it is written, folders too. A config whose own certificate or key is a path is refused, since the proof needs their text.

The other commands that take a second file take a recovery kit or the cluster file. Whoever wrote one of those has more rights than its reader needs, and none is handed back.

## What else was considered

Allowing paths beside the config: it is usually copied into the very folder that has the cluster file.

## Test and cost

`Renewal.LeavesPathsAsTheyAreWritten`.

Someone who keeps a key in a file of its own must paste it in for a renewal.
