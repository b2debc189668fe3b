# Over TCP, a restarted application read old bytes, and the dead one's writes then landed under it

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

In a stall, an application was killed with more writes in flight than the splitter had read. Started again, it was served at once, and its recovery read the old bytes. When the stall ended, 2,048 blocks changed under it.

## Cause

A new client waited only for connections that showed a hang-up. Over TCP that queues behind the unread bytes, and a machine that has lost power sends none. The test ran on a Unix socket alone.

## Options

| Option | |
| --- | --- |
| Ask the older client for a proof of life | A byte can be sent early only while no reply is owed |
| Wait until the older ones have nothing in progress | A busy one would keep a new one out for ever |
| **Wait while an older one has changes in progress, and has not shown life since the new one came** | Built. One that lives must show so before its next change, so the wait ends with the changes that it had begun |

## Cost and test

Over TCP, a new client waits for the changes that others have in progress. In a stall that holds up its reads too, even if those others live.

`test_a_restarted_client_reads_nothing_that_the_dead_one_changes_later` now runs over TCP too, and fails there without the fix.
