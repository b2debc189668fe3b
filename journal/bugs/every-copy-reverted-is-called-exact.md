# Moments pass for exact after every copy has gone back

**Found by** a model, which [called it a limit](node-reverted-with-its-memory-cuts-the-log-short.md#the-limit). A model tester disputed that. **State:** open.

## How it showed

Every copy goes back past writes that etcd had not noted. The log goes on, takes another host's writes, and can ship them before the first host's splitter tells of its loss. If that host dies first, nothing ever does.

## Cause

A moment does not wait for a `slow` group's splitters to speak after it. The argument for a limit was that this looks like a host's death beside a pause of every copy. But the other nodes may be able to see such a pause.

## What was tried

A catalogue now [carries what the log has since taken back](store-serves-a-moment-that-the-log-took-back.md), which mends what follows the splitter's word. Calling a moment exact only once every splitter has spoken after it would close the race, and was not tried.

## Test

`tests/known_issues/loss/every-copy-reverted-is-called-exact.py` is expected to fail.
