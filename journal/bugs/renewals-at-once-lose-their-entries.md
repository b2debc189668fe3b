# Renewals at once lost their entries

**Found by** a model, by reading, and shown by a model tester too. **State:** fixed in part.

## How it showed

With the cluster down, eight configs of nodes were renewed at once, and each command succeeded. Not all of the new certificates were listed afterwards. etcd cannot refuse such a config until its node has started on it.

## Cause

Each command read the bucket's newest list, added its entries, and wrote the next number. Stores have no conditional write that we can count on, so the last one won.

## Options

| Option | |
| --- | --- |
| Read the list back, and try again | The other's write can land after that |
| An object for each renewal | Only a listing finds it. Listings may be late, and a node that runs would have to repeat them |
| **The commands take turns, by a lock on the cluster file** | Built. Every renewal needs that file |

## What is left

Two machines that each have a copy of the cluster file can still collide, within the same second or so.

## Test

`test_renewals_at_once_while_no_node_answers_are_all_listed`. Without the lock it failed with eight renewals, and passed with four.
