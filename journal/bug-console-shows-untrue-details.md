# The console shows untrue details

**Found by** a model tester of the console. **State:** open.

## How it showed

The console gets details wrong, such as "Last heard" without a leader, a green volume beside a stopped splitter, and bookmarks in a gap listed as good.

## Suspected cause

Several small ones, in `node/admin/host_report.cc` and the console's pages. Without a leader, "Last heard" falls back on the host's announcement. Also seen: "full in 0 ms" at 60%, one clean moment for two attacked volumes, unshipped time drawn as no writes, and an alert's own `group@time` refused.

## Test

[`console-shows-untrue-details`](../tests/known_issues/truth/console-shows-untrue-details.py) is expected to fail. It covers only "Last heard".
