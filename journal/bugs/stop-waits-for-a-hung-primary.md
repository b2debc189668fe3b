# A stop waited for a hung primary

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A splitter had started past a primary that hung. After SIGTERM it served nothing, and ran on for 86 s, until the hang ended. So did one that had been replaced.

## Cause

Destroying the event loop joins its threads, and one was still in `open`.

## Options

| Option | |
| --- | --- |
| Open on a detached thread | It would report to a loop that is gone, and other calls can hang too |
| Join no threads in any command | Some leave their last cleaning to one, and the leak checker runs only at an ordinary exit |
| **`varve protect` gives its threads 2 s, and then exits without them** | Built. Its volumes have stopped by then, and a splitter may be killed at any time anyway |

## Test and cost

`test_a_stop_does_not_wait_for_it`. A call that the kernel cannot interrupt, such as to a block device that hangs, still keeps the process until it returns, as it would after SIGKILL.

## In 0.4.0

What is left is a limit. A thread that sleeps uninterruptibly in a driver ends only when the driver answers, and the kernel keeps its process until then. That holds for every program.
A helper process for the primary's I/O would only move that thread. The splitter would seem gone, and a write of its own could still land. The lock on the primary must outlast that write, or it could land over the next splitter's.
So no design can free the primary sooner. No data is at risk: that write was never acknowledged, and the next start follows the primary there.
This is also why the primary is not written through io_uring, whose requests can outlive their process.

## A second model's reading

The limit is accepted. No program can end a call that the kernel will not interrupt, and the lock must outlast a write that may still land.
