# Knowing what a hook has left running

## The problem

Two wrong answers were left after three fixes. A `freeze` step that made itself a daemon could freeze after the thaw. A `thaw` whose splitter died just as it began could end the next freeze.
Both had one cause: the splitter learnt a command's name (a process id) only after starting it, and then traced its family through parents, groups and sessions, which a process can leave.

## Options

| Option | Why not |
| --- | --- |
| A control group for each hook | It needs delegation. A splitter outside systemd would keep the bug, or need the old code as a fallback |
| A token in the environment | `env -i`, `su -` and programs that rewrite their title lose it |
| Start the thaw's shell before the freeze, and hold it at a gate | A retry of the thaw would have the same race again |
| `tini -s` as the outer process | It would do, but is one more package on every host for one `prctl` |
| **An outer shell that is a subreaper, and carries a name chosen before the freeze** | Built |

The name is saved once, in the marker, before anything runs. So there is no moment at which a command runs unnamed, and no disk write while the application is frozen. No orphan leaves a subreaper, so descent alone finds the family.
The outer shell is killed last. A splitter that dies in the midst of a kill therefore leaves the next one something to find.

After a failed freeze the outer shell sends the exit code and stops itself, so that daemons are still its children. A freeze that succeeds may leave a daemon, such as a session that holds a lock, and the thaw ends that.

One wrong guess: "wait for every descendant" hangs a splitter that is not root, if a failed `sudo` freeze leaves a root daemon that only the thaw ends. A process that cannot be killed is waited for only while it is in the hook's session.

## A host without a splitter

A frozen bookmark skipped volumes whose splitter had stopped cleanly. But an application outlives its splitter, and in a `gap` group a splitter may start alone, unseen by the log. We could have named the unfrozen host in the bookmark, but every reader would then have to heed it.
So there is no bookmark unless every volume has a splitter. `Freeze.AHostWhoseSplitterHasStoppedLeavesNoBookmark` shows it. The cost: a group with a host that is switched off gets no frozen bookmarks, and `status` says so.

## Cost

`Child` lost its tracing, and the freezer its second save. Each command reads `/proc` twice before it starts, in some milliseconds on a host with a few hundred processes, by estimate.
