# A stuck reader of the log stops every volume

**Found by** a model tester who did an administrator's work. **State:** fixed.

## How it showed

The pipe of the splitter's standard error was full. Its next line of log blocked the loop, and with it every write, in `gap` groups too.

## Cause

Lines were written by the thread that logged them. Nodes did the same.

## Options

| Option | |
| --- | --- |
| `O_NONBLOCK` on standard error | The flag is shared with every program that has that terminal or pipe |
| spdlog's asynchronous logger | A crash loses the last lines, which are the ones that matter. Its end waits for the reader without limit |
| **A thread that writes, and a caller that waits for it up to 50 ms, unless lines are waiting already** | As before while the reader reads. A stall costs 50 ms, once |

It is the same for every command. Past 4 MiB, lines are dropped and counted.

## Tests

`test_a_stalled_reader_of_the_log_stops_no_write`.

## Cost

Two switches of thread for each line. At a terminal, only warnings and errors are coloured. A command's last words, and its result, still wait for their reader.
