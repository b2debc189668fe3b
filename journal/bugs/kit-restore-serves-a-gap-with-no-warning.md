# The kit serves a moment inside a gap

**Found by** a model tester. **State:** a [limit](#checked-by-a-model-reader).

## How it showed

A primary is changed while its splitter is stopped, and a later bookmark is shipped. The splitter starts during an outage of the store, and the gap is found: the cluster refuses the bookmark with 4. The site is then lost, and the store returns. With the kit, the bookmark restores with exit 0 and no warning, and differs from what the disk held.

## Cause

By reading: a reader with only the kit knows only the gaps that were shipped. This one was found while the store was down, and was lost with the site.

## What was tried

No fix is possible that we can see. Take two runs. In both, the splitter stops cleanly, a bookmark is made and shipped, the store goes down, and the site is lost. In one, another program writes the primary during the stop. No process of Varve runs on that host then, and nothing reaches the bucket afterwards. So both runs leave the same bucket, and a reader with only the kit must answer alike.

Refusing in both would refuse every moment after a host's last stop, and so the bookmark of a planned failover, and that of a machine that has been switched off for good. The bytes that are served are those that the volume had at the stop, with every write that Varve acknowledged.

## Test

`tests/known_issues/wrong/kit-restore-serves-a-gap-with-no-warning.py` is expected to fail.

## A second model's check

**The proof does not hold, so this stays a bug.** The two buckets are alike. But both show that no splitter watched the primary at that moment, so that proves only that both must be refused.

A `gap` group already does so: `latest` is the stop, which has every saved write, and later moments wait for the host. A `slow` group whose splitters have all stopped could do the same for a reader with only the kit.
The way back from a second site stops its splitters and takes `latest`, so it would still work. Times and bookmarks after the stop would need `--unproven`, and would give the same bytes.

While another host of the group writes on, that refusal would keep saved writes out of `latest`. There the argument stands. The case has one host, and nobody has tried the refusal.

## That refusal, weighed

It was worked through, and not built. `wait --shipped` must [name a time that the kit restores](wait-shipped-names-a-refused-time.md), and a bookmark that is made before it must restore too. A script that stops its splitters, makes a bookmark and waits would pass, and its bookmark would be refused once the site is gone.
So would every scheduled bookmark of a machine that is switched off, in every disaster. The bug needs another program's write, a start in an outage of the store, and the loss of the site in that same outage. What it serves has every acknowledged write.

## Why no design could mend the rest

The two runs above leave the same bucket, so a reader with the kit serves the bookmark in both, or refuses it in both. The second model chose refusing. But the run without the other program has no fault but the loss of the site. Its bookmark was confirmed as shipped, has every saved write, and equals the disk. Promise 2 says that it restores, and a sound moment may not be refused.

Refusing would not end the kind either. Let the splitter run, and let another machine write its shared disk. Nothing on the host hears of that until a comparison reads the range. A bookmark is shipped, the store goes down, the comparison finds the write, and the site is lost. That bucket equals the one of a run in which nobody wrote, with a splitter that was watching all along. To refuse it, the kit would have to refuse every moment after the last whole comparison that was shipped, which in every disaster is the very moment that is wanted.

What is served in either case is exactly the saved writes before that moment. It lacks only bytes that never passed through Varve, and the only record of those was lost with the site.

## Checked by a model reader

**It holds, and is now a limit.** Nothing reaches the bucket after the gap is found, so the reader must answer alike in both runs. The earlier check left it the choice of refusing both. That refuses a shipped bookmark with every saved write in a run whose only fault is the loss of the site,
which promise 2 forbids. The second pair of runs shows that it would have to be done to the newest moments of every disaster.

| Tried | Why it fails |
| --- | --- |
| Warn on every moment that no later check has borne out | It is given in both runs, and on nearly every `latest`, so it tells nothing |
| Hold the host's writes until the gap has been shipped | The bucket is the same, and an outage of the store would stop an application |
| Tell a standby or a mirror directly | They need not exist, and the link to them may be the one that is down |

The limit is only that the news dies with the site. Whether a moment should have been called exact in the first place is for the bugs that take such moments back, such as [a failed check](failed-check-takes-back-exact-moments.md).
