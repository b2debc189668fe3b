# A fill took the old disk for its target after a log replay

Found by a model tester of the clients.

## How it showed

An application replayed its log on a fill, and so wrote a page that the old disk had got too. The fill was killed, and its path came to lead to the old disk. That was served, and five flushed writes read back as older bytes.

## Cause

One matching sample was enough, since any of the others might have been overwritten.

## Options

| Option | |
| --- | --- |
| Require most of the samples | A long replay outvotes what follows it, and a busy application overwrites most |
| **Require every sample that is [sure](bug-unfinished-fill-goes-on-over-a-wiped-target.md)** | Built. Up to 16 of the newest are |

Writes are sampled once a second. So the old disk still passes if the fill died within a second of the application's first write that the old disk never got.

`test_an_unfinished_fill_needs_every_sampled_write` shows it.
