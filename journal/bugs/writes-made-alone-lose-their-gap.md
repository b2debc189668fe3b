# Writes that were made alone lost their gap

A model tester of the fixes found it. A `gap` host stopped, started alone and wrote, and its state directory went back to the stop. [The later beginning of gaps](restoring-a-host-voids-a-pinned-bookmark.md) then left the moments before its last write restorable.
The wrong guess was that only a note which the log knows to be outdated can have forgotten a lone start.

A changed primary of a host that may start alone now has its gap from the stop again, unless an operator has given the host up. A stop of this release holds those moments anyway, so the rule matters for a stop that 0.2.0 logged.

`Proof.WritesMadeAloneAreRefusedThoughTheNoteHasForgottenThem` checks it for a stop of this release.
