# Recovery plans

## The problem

The only full test of a failover was `adopt`, which stops production for good. A drill tries one group with one command, so it could not show that an application comes up after its database, or how long a host takes.

## What a test runs on

| Option | Verdict |
| --- | --- |
| A scratch layer over the standby's disks | As fast as the real thing. But the standby would have to pause, so a disaster during a long test would lose more. Or it would have to copy what it overwrites to another process, which is a second protocol for crashes |
| Reflinks of its images | Only on some file systems, and not for devices |
| A scratch layer over the store, at the standby's moment | Chosen. It shares nothing with the standby but a read of its note. Reads are slower, so the reported time is pessimistic, and the standby's disks are not tried |

## Which moment a real recovery takes

Taking whatever the standby holds would let one that died last week become `latest` without a word. Catching it up by itself would undo a `--delay` just when that is needed.
So the standby must hold the plan's point, which is the newest unless it says otherwise, and the refusal names both ways on.

## What a model tester found

The first tests all lost the whole site first. With the cluster alive, and with second runs:

| Find | Cause | Rule now |
| --- | --- | --- |
| A saved write left `latest`, and the report said "passed" | `latest` was read through the kit, which lacks what is unshipped | A moment becomes the present only if the plan names it, or the cluster says that it is `latest` |
| A standby that was released earlier took `latest` back | Being released was taken as the sign of a second run, and skipped the check | The same. Released disks that have changed get no `--from`, so the splitter takes them only if they are the present ones or hold `latest` |
| Beside a live splitter it released the standby, and then failed without saying so | Only the new splitter looked for the old one | That is asked before the release, and any failure lists what is released |
| A second run of a fill advised wiping the volume's present disk | Each run gave a new position, which is a new claim | Each run gives the same `--from`: `latest`, or the named point's position. So a while ago is refused |
| An application was started, and was "up", with a volume refused | The socket accepts once any volume has started | Each volume must answer through the cluster first |

At first a fill waited until the bucket had `latest`. That held a second run up for a shipment that it does not need, and could refuse it. Now the splitter waits, if it has to.

Two other ways to know a second run were not built. A file of its own would be one more stored thing that can disagree with the splitter's note. Looking whether the disk is empty would repeat the splitter's test.
A refused volume is told from a slow one only by the group's `timeout`, with a warning after 2 s. An NBD handshake would tell at once, but needs a client, and certificates if the plan's splitter has TLS.

## When a run has passed

Those mends bred five wrong answers, which a second model tester found. A run passed on a disk that was wrong beyond 64 MiB, on an emptied one, with a new `point` ignored, and with an added volume unserved. A later gap hid a failed check from `wait --checked`.
In each, the command reported what it had asked the splitter for, and nothing recorded what had come of that.

The rule now is that the log keeps an account of each volume's present disk: the point that it began from, whether a client has written it since, and the first finding that it was wrong.
A run passes only if the cluster says that all of the group's volumes are served, checked and protected, that none was found wrong, and that they hold the plan's `point` if it has one. The report gives the cluster's moment.
The command still looks at the disks to choose the splitter's options. A wrong choice there now costs a refusal.

| Where to keep the verdict | |
| --- | --- |
| Nowhere: compare the newest finding with the newest gap | That was the bug. Any later gap looks like another disk's start |
| The check's pinned bookmark | It needs no stored field. But a disk that changes between two runs has no check, and so no pin |
| The lineage, read before and after the splitter starts | It tells nothing after `--resume` or a killed run. It also changes if a copy of `latest` is swapped in, which would pass for the named point |
| The list of findings, with an option to accept them | A finding at the first site would stop a recovery at the second, and a rollback would not end one |
| Three fields in the log | Chosen. A rollback is the operator's decision either way, so it ends a verdict, and no option is needed |

| When to wait for the check | |
| --- | --- |
| Before the applications start | The recovery time would grow with the data: 17 minutes a terabyte at 1 GB/s |
| Never, and advise `wait --checked` | That was the bug |
| After the last application is healthy | Chosen. `up_seconds` is as before, and `checked_seconds` is new. Plans of several hosts can no longer be chained by running one after another |

We first meant to let an unchanged `point` pass on disks that had been written since, with a warning. But an operator who copies the first report's position into the plan means to go back to it, and the two cannot be told apart. We then excused `--resume` alone, and the first test passed through that hole: a bookmark on an idle group has the position of `latest`.
Refusing needs a way on, and a fill's plan that loses its `point` would make a new claim on a disk with data. So a disk that begins with data gets no `--from`, which is the look that we had turned down above.

We then tried eight second acts on the real programs, each with a standby and with a fill, and read back what was served. None of the 16 runs gave a wrong answer.

| Between two runs | The second |
| --- | --- |
| Nothing is written; the state directory is removed; or the command and its splitter are killed at the first `start`, with a named point | Passes, and serves the right bytes |
| Two groups' disks are swapped, or one is removed | Fails, since the splitter refuses them |
| The splitter is killed, and one byte is changed | Fails with 4, before the application starts |
| A disk is touched, or replaced by its own copy | The same, though it is sound. The splitter does not tell those from a change. It costs one `rollback GROUP@latest` |

A verdict belongs to a lineage. With an empty state directory the same disk is compared anew, with `latest`, which by then has followed it. That run passes, and reports `latest`. `varve group show` still names the way back.

## Who runs the splitter

It has to outlive the command. Running it inside `recover` would make a second kind of splitter process, and writing systemd's files unasked would overwrite a host's settings.
So it is one more command of the plan, whose default is the one that restores print.

A plan is for one host. An order across hosts would need a channel between them, which Varve has only through a cluster, and a test must not need one.
