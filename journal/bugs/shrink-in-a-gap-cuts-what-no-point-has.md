# A shrink cut off bytes that no point had

A model tester of the operator's tools found it. `volume resize` said that earlier points keep the end, also in a first copy or a gap, where none does.

It now refuses unless the whole group is protected, and names `wait --protected`. A truer question would not have stopped a script that passes `--yes`. The command checks it, since a splitter knows only its own volume.

`test_a_volume_is_not_shrunk_while_no_point_has_its_end` shows it.
