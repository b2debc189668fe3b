# Adding a volume to a splitter that runs

## The problem

A host's volumes were its splitter's command line. To add one took a `--replace` with the whole new line, which stops and starts every other volume. Nothing could add a volume for a script, or for `varve vm protect`, without editing a unit's file.

## Options

| Option | Result |
| --- | --- |
| A command that edits the list and runs `--replace` | The least code. But beside 60 busy volumes a replacement held writes for 509 to 747 ms, and it is refused in a bypass and drops TLS clients |
| One splitter for each added volume | No pause, but each needs a socket and a state directory, and a bypass needs all of a group's volumes in one process |
| Orders at a local socket, and a list in the state directory | Chosen |

## Measured

One splitter had 60 volumes, with 4 MB/s of open-loop writes over all. Twelve volumes were added and removed, ten of 16 MiB and two of 1 TiB, sparse. This was the development build, on 32 cores that other work held at a load of about 70.

| During | The command took | The longest write, from when it was due |
| --- | --- | --- |
| Nothing, for 100 ms | | 7 to 16 ms |
| `volume add` | 109 to 187 ms, whatever the size | 11 to 32 ms |
| `volume remove` | 59 to 110 ms | 9 to 20 ms, and once 62 ms |
| `--replace` | 668 to 747 ms | 509 to 747 ms |

A second run, beside other tests on the same disk, missed the aim of 50 ms three times: one `add` had a write of 74 ms, and two removals had 135 and 325 ms. A third, under `strace`, had 54 and 62 ms for two additions, and 41 ms with no command. In that one no traced call of the splitter's loop took over 6 ms. So the shared disk's syncs are the likely cause, but no quiet machine has shown that.

Two things could have paused the other volumes, and are kept off the loop. A process with threads waits for tens of milliseconds whenever its table of open files grows, so the splitter makes that table large at its start. And the last close of a device waits for its disk, so a worker makes it.

## Decisions

- **A volume is in the saved list from before it starts until after it has stopped.** The other order would let a client write to a volume that the next start does not serve.
- **Each command's `--from` is a new one.** A note remembers the `--from` options that it has used, since one may stay on a command line for years. A second `volume add --from orders@latest --fill` would have passed for such a leftover. So each command draws a number, which goes into the option's checksum, and the list keeps it for restarts.
- **A volume of the command line can be removed.** To refuse would send the operator back to `--replace`. The list notes its name and path, and forgets them once the command line no longer has that pair. Otherwise a restart would claim a disk that has gone to other use.
- **A `--from` for a group must name all of the splitter's volumes of it.** A model tester took one of two back, and got a point that mixed two days. The log awaits only other splitters' volumes, since it took one process for one command line. The same tester found that a command line's new `--from` lost to an earlier `add`, so an emptied disk was served as zeros. An option that the note has not used now wins.
- **A successor reads the list only after the running splitter has let it in.** That one takes no order from then on. An order that waits is cut off when it exits, and the command gives it again to the successor.
- **A splitter that has been given orders does not exit when its last volume fails.** It could not be told to remove that volume otherwise.
