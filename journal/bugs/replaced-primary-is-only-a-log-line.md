# A file that was replaced while it was served was only a line in a log

A model that reviewed the code found it, and a model tester showed it. Writes went on to a file without a name, all stayed green, and the next start took the copy without them.

The start now refuses that file, [as any stale one](running-old-splitter-becomes-latest-at-failback.md), and without the usual 5 s of slack, since the note knows of the swap. And a splitter's poll for orders carries
one line about whatever needs an operator on its host, which `status` shows as `host-trouble`. The host's announcement could have carried it, but that is kept in etcd and outlives the splitter. The poll is at most 2 s old, and costs no new call.

`test_a_file_that_is_replaced_while_it_is_served_needs_attention_and_is_refused` shows it.
