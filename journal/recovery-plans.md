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

## Who runs the splitter

It has to outlive the command. Running it inside `recover` would make a second kind of splitter process, and writing systemd's files unasked would overwrite a host's settings.
So it is one more command of the plan, whose default is the one that restores print.

A plan is for one host. An order across hosts would need a channel between them, which Varve has only through a cluster, and a test must not need one.
