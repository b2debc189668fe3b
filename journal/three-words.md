# Three words for a moment

## The problem

A restore does one of three things: it gives the data, gives it with a warning, or refuses. The manual and the messages named the causes instead:
unproven, suspect, unconfirmed, withheld, unsettled, in doubt and gap. Nothing in those words says that the first three restore and the other four do not.

## The options

| Option | Result |
| --- | --- |
| Rename the JSON's fields too | Not done. Programs written for 0.3.0 read `unproven` and `suspect`, and alerts match `in-doubt` |
| Take the old words out of the messages | Not done. The judge of promises tells the causes apart by ` is unproven: ` and ` is suspect: `, and outside tests match `unproven` and `last proven` |
| Say the outcome first, and keep the old word as its cause | Chosen: "shop@T may not be exact, since a primary is suspect: ..." Lists and summaries say only "with a warning". Two assertions about the console had to change, and no other |

The glossary maps each cause to its outcome. A downloaded image's name still ends in `-unproven.img`, since the API's page promised that.

## The two long pages

`hosts.md` went from 3,951 words to about 1,500, and `recover.md` from 3,661 to about 2,200. The guess was that much of them had become untrue. Little had,
so the edge cases moved to four pages, and the manual is no shorter. These were wrong:

| It said | In fact |
| --- | --- |
| With the kit, every way back but `rollback` needs no cluster | A fill and a clone need one |
| A clone passes if it lacks 0.3 s of writes | About 0.1 s |
| The comparison of another disk downloads only checksums | It also downloads the data that has none |
| `varve bypass --state /var/lib/varve/host` | The package's state is in `/var/lib/varve/splitter` |

## A printed command that did not work

Giving the examples the package's paths raised the question of who makes `/run/varve`. Only systemd did, and only while the service ran. Every restore prints a `varve protect`
that listens there, and so does a recovery plan's splitter by default. With a missing folder a splitter exited with "No such file or directory". The tests put their sockets in a folder of their own, so none saw it.

A rule for `systemd-tmpfiles` would have mended only installed hosts, and only with `RuntimeDirectoryPreserve`. So the NBD server makes its socket's folder, one level deep.
