# A change of origin is one step of the group

## The problem

`protect --from` handled each volume alone. A model tester showed four bugs that come from that: torn points that passed for exact, a `wait --filled` that passed with a volume missing,
a foreign disk that was served as a clone's, and a clone that got an earlier clone's `latest`. What the volumes had in common lay in a file on one host, `fills`, which the log could not see, and which never forgot.

## Options

| Option | |
| --- | --- |
| A splitter starts all of its volumes or none | It does nothing for two hosts. And one busy device would keep an application from all its other disks |
| Attach each named volume at once, with no disk | Retiring, waiting and status would work unchanged. But a refused disk would leave a volume in the group, and an existing volume would be fenced before its new disk was judged |
| A request of its own that opens the gap before any disk is read | If every disk is then refused, the refusal has changed history |
| **The first attachment names the others, and the log awaits them** | It is atomic with the first change to history, and needs no new record. If all disks are refused, the log never hears of it |

## When the wait for another host ends

`restore` prints `--from GROUP@position:N`, also for someone who takes back one host's disk while the others run on. So the log cannot know that another host is to follow.

| The wait ends when | |
| --- | --- |
| That volume begins from the same point | The one-disk recovery would never get a point |
| It is written, or attaches again | The same, if it is idle |
| **Its splitter is heard** | A running splitter serves its old disk, so the mix is then the application's real state. A stopped one holds the gap until it starts, on whichever disk |

So an operator who takes two hosts back must stop both before he starts the first, as he must for the application's sake.

## What it costs

Writes to a volume that has started are in no point until the last one has. A start with `--from` may wait 1.5 s longer for another host's splitter.
The file `fills` is still read, for a clone that 0.4.0 left half begun.
