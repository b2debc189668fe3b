# A recovery passes while no volume is served

**Found by** a model tester of the second site. **State:** fixed.

## How it showed

The site was lost in a rollback. `recover` passed while the splitter refused every client.

## Cause

A splitter that answers orders was taken to serve.

## Fix

A group whose log has an unfinished rollback is not served. `recover` stops there and names the command that ends it, and so does `adopt`.

## What else was considered

`adopt` could forget the rollback. But a host that has survived has half-changed disks, and needs it.

## Cost

One more command in that failover: a host's rights cannot end a rollback.

## Test

`test_site_loss.py`.
