# Without fanotify, another program's write was missed

**Found by** a model tester, who ran a splitter under a filter that denies `fanotify_init`, as Docker's default profile does. **State:** fixed.

## How it showed

7 KB were written to a busy primary. Over 25 s later the group was `protected`, with no gap and no warning, and `latest` differed from the primary. The splitter had logged one line of information.

## Cause

While a volume is busy its file's time proves nothing, so only the kernel's reports show another's write. Those came from fanotify alone.

## Options

| | |
| --- | --- |
| Report the missing alarm as trouble, and document the capability | A warning, and every container would need `CAP_SYS_ADMIN` |
| Only search `/proc` for writers | It misses a short `dd`, and a container does not see the host's processes |
| A lease, which the kernel refuses while others have the file open | The splitter has it open twice itself, and devices have no leases |
| **inotify, which that profile allows** | Built |

Its reports name no process. But one is queued before its write returns, so the splitter empties the queue before and after each of its own writes, and whatever comes in between two of them is another's. The sync lies outside that. It costs two reads of an empty queue for each batch, only where fanotify is missing, and was not timed.

We first meant to rely on the kernel not reporting native AIO. But a lone write is a plain `pwrite`, and a later kernel may report AIO too, which would open a false gap at every write.

A write that falls inside one of the splitter's own is not heard. Its program's close always is, since the splitter never closes a descriptor that can write. That starts a comparison. So does a writer that a search of `/proc` finds, every 10 s. Nothing says when it opened the file, so the moments since the splitter's start get the warning.

Until it closes, a writer stays unheard if it is outside the container, and uses a mapping or native AIO, or each of its writes falls inside one of the splitter's. That is [the unseen writer](recopy-hides-an-outside-write.md#what-is-left).

## Test

`FilePrimary.WithoutFanotifyAnothersWriteAndCloseAreHeardAndItsOwnEditsAreNot`, under a real seccomp filter. No container was run.
