# One silent host cost the others their saved writes

Found by a model that read the code and the manual's caveats. Another model tester showed it.

## How it showed

One host of a group was silent, and another wrote on. `volume retire`, `volume move` or `adopt` then made every moment since the silence a gap, for good and
without a word. The healthy host's writes were in the store, and `give-up` would have released them a second earlier. The manual said only that the order matters.

## Cause

The log had two verdicts for a moment that waits for a vouch: a gap, or unproven. Whatever ended the wait without a vouch had to choose at once, and chose the gap.
There was a fourth way in, which the finding lacked: a host that is enrolled again under its old name, with a new disk, opened the same gap. So did the loss of journals.

## Options

| Option | |
| --- | --- |
| Refuse those commands until the host is given up | `adopt` must work in a disaster, and a splitter that starts asks nobody |
| Ask first | The only answers are to lose the writes or to do nothing |
| Make the moments unproven | They may lack acknowledged writes, and nobody has consented |
| Keep the retired volume in the group as a ghost | Every later moment would wait for it too |
| **A third verdict: withheld** | A closed stretch, listed under the host. It is refused as a gap is, retained as a point is, and `give-up` erases it |

`withhold` is one function: it notes the stretch, and then treats the volume as given up, so the stretch is already unproven when it is released.

A retirement is a new kind of record, since its payload is a bare number that cannot grow, and old journals must replay as they did. A lapse says `cannot_vouch` if
its splitter is new to the volume. One that knows that it wrote alone still opens a gap, which nobody can release. A moved volume remembers its former host, since
that is the name that the operator gives up.

## Tests and cost

`Withheld.MomentsOutlastTheEndOfASilentHostUntilItIsGivenUp` retires, moves and replaces, after a crash and after a clean stop.
`Withheld.MomentsOutlastAnAdoptionAndThinning`, and `test_giving_up.py` through the commands.

Retention may keep two points for a period, one for each outcome. A host has at most 100 stretches; past that the nearest two are joined, which loses nothing that
`give-up` cannot release. New in the formats: record 22, a field of a lapse, and two of the state. Gaps that 0.2.0 made in this way stay gaps.
