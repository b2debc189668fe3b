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

## Who runs the splitter

It has to outlive the command. Running it inside `recover` would make a second kind of splitter process, and writing systemd's files unasked would overwrite a host's settings.
So it is one more command of the plan, whose default is the one that restores print.

A plan is for one host. An order across hosts would need a channel between them, which Varve has only through a cluster, and a test must not need one.
