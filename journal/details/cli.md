# The command line: details

What [the manual's page](../../docs/cli.md) leaves out, as of 0.6.0.

- `bookmark unpin` asks first if only the pin keeps the moment. `bookmark delete` loses no history, so it does not ask. It and `rollback` accept `--yes` all the same.
- `wait --protected` also waits until every splitter has been heard, and no host reports a volume that it cannot protect.
- `node.cache_size = "auto"` is at most 1.9 GiB beside 1 TB of disk cache.
- The disk cache takes 0.8% of its size in memory, up to 1 GiB, and 0.2% from 550 GB on.
