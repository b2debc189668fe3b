# A frozen state directory stopped all of a host's writes

Found by a model tester.

## How it showed

With the state directory's file system frozen, the first write waited for good, in `slow` and `gap` groups. `status` said `protected`, and the splitter logged nothing.

## Cause

The thread that makes a batch durable writes the tally before it answers. That write goes to the page cache and takes a microsecond, so it had no deadline. The thread also held the turn to answer, and its batch could not end.

## Options

| Option | |
| --- | --- |
| Write the tally through a mapping | A page fault waits for a frozen file system too |
| Write it on another thread, with a timed wait | Two more wake-ups in every write |
| Answer first | A kill could then leave a tally that lacks an acknowledged write, on a sound disk |
| **Let the loop take the answers over** | Costs nothing until a write is a second old |

## Fix

Once the oldest write is a second old, the loop looks every 50 ms. If it sees the same write of the tally twice, it gives the answers and ends that batch. Later answers skip the tally until the stuck write returns,
so the file still has one writer, and never gets an older count after a newer one. A save of the note that takes over 5 s is logged, and shows in `status`.

The tally may lag, as it does after a power cut or when the directory fails, and a start allows for that. It still never leads.

A write that needs the directory still waits: see `docs/design/splitter.md`. Going on there would leave a write of which neither the log nor the note knows.

## Tests

`HungState.AnswersPassAPreludeThatHangsInOrderAndOnce`, and the case `hung-state-directory-stops-all-writes`, since nothing blocks in the simulated world.
