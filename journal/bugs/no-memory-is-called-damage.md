# A command that ran out of memory reported damage

Found by a model tester of stress.

## How it showed

Under a low memory limit, `diff` on a sound bucket exited with 6: "a compressed column does not expand". At other limits it died of a signal.

## Cause

zstd returns want of memory as an error like any other, and three callers took every error for bad input. Contexts of zstd and OpenSSL were used without a look at whether they had been made, and a failed allocation in a background task aborted.

## The fix

Those places now throw `std::bad_alloc`, which no reader takes for damage, and a background task that meets it ends the process with 1 and a message. So does one that nothing can catch, as in a library's callback or on another thread.

## Why the rest is a limit

What is left never reaches the program. The kernel's killer sends SIGKILL, after which no code of the process runs. A stack that cannot grow is a SIGSEGV that looks like any other, and a parent that watched for either could be killed
the same way. Neither reports damage or gives an answer: the exit status is the signal's, and a restore names its images only once they are whole.

## Test and cost

`Column.WantOfMemoryIsNoDamage` expands a column in a process whose memory has run out. It is skipped under the sanitizers, which end such a process. `NoMemoryDeathTest` throws where nothing catches. It costs nothing.

## A second model's reading

The limit is accepted. No program outlasts SIGKILL. The command gives no answer, and so no wrong one.
