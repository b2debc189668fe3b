# A refused thread aborted the process

Found by a model's design review, and shown by a model tester.

## How it showed

A splitter of 64 volumes under `ulimit -u 40` died of SIGABRT, though it had dozens of threads. Nodes and commands did the same when a limit of memory refused a stack.

## Cause

`std::thread` throws `std::system_error`, which is no `Error`, so it passed every handler.

## Fix

Every thread now starts through `start_thread`, which throws an `Error`.

| Who is refused | What happens |
| --- | --- |
| A pool that has threads | The job waits for them. The pool gives a quarter back and asks for no more for 10 s, or it would leave nothing for a hook, a look-up or io_uring's workers |
| A pool's first thread | All five start at the process's first job, since the pool for blocking calls could otherwise take every one. A refusal then ends the process with 1 and a message |
| The log's writer | The caller writes the line |
| A look-up | The next use of the name tries again |
| An HTTP client | An error |

Starting those five with the loop would have been simpler, but `PR_SET_IO_FLUSHER` is set after that, and only later threads inherit it.

It costs up to four idle threads in a small process.

## Tests

`ThreadPool.JobsWaitForTheThreadsThatExistWhenNoMoreMayStart` and `BeingRefusedTheFirstThreadIsAnError`.
