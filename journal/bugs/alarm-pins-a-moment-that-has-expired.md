# The encryption alarm pinned a moment that had expired

Found by a model tester who checked a record of requests.

## How it showed

With `--keep-all 15s`, a little random data was written 35 s before an attack. The alarm dated the attack from that write, whose moment had been thinned. No clean point was left.

## Cause

An alert may reach two minutes back, to an earlier onset or to writes that looked compressed. Retention kept the onset only while encrypted bytes led.

## Options

| Option | |
| --- | --- |
| Name the oldest moment that is left | It may already hold encrypted writes |
| Keep two minutes of every group | Ignores a short `--keep-all` for all volumes |
| **The watch lists each moment that it may yet name, and retention keeps those** | At most three for a volume, and only for one that is mostly plain |

A moment inside an outage gives way to the outage's start, as an alert's does.

## Test and cost

`Encryption.RetentionKeepsEachMomentThatAnAlertMayYetName`. Such a point stays for up to two minutes.
