# Rights by group

## The problem

A model tester ran 0.5.0 as the administrator of 400 hosts. An operator could read and roll back every group, and received the bucket's key. A developer's clone took four commands, three of them by an
administrator. Any host could add a volume to any group, and so [deny it its points](bugs/any-host-can-deny-other-groups-restores.md).

## Where the grants live

| Option | Verdict |
| --- | --- |
| In etcd, by name | They could be changed without a new certificate. But a recovered etcd has lost them, and a name with no entry must keep all rights, as existing credentials do. So a loss would widen rights |
| In the certificate | **Chosen.** They hold while etcd is down or lost, and cost no lookup. A change needs a new certificate |

A grant is one text, `PATTERN:RIGHT,RIGHT`, so the same word is in the flag, the certificate, the list and the refusal. One list of rights for all of an identity's groups was the first idea. It cannot say
"everything in `dev-*`, and only cloning in `orders`", which is the case that was asked for.

Only `*` is special. Whether one pattern covers another is then one match, of the first against the second's text, and a token can be checked against its maker without listing any group.

`manage` brings every other right. Whoever may move a volume to a host that they invite can read it anyway, so `manage` without `read` would promise something false.

## Where it is decided

`node/access/rights.cc` answers for an identity, a right and a group. The server of remote calls refuses a limited caller every method that has not been opened to it, so a new call is closed until someone
thinks about it. One table, `limited_calls.cc`, opens the older calls, and their handlers did not change. Checks inside each handler would have meant some sixty edits, and a forgotten one would have been open.

Three ways around it turned up while the table was written:

- The caller draws a new group's id. A limited administrator could have given its own group the id of another, so an id that another name has is refused.
- A host announces the volumes that it failed to start, and the status counts those against their group. A refused stranger would still have made `payroll` unprotected, so its announcement loses such volumes.
- `bisect` with only `clone` opened its moment, and every read of the test then failed, which looks like a verdict. Commands that serve a moment now ask for `read` first. The table-driven test found this one.

## Reading without the key

Packs mix groups, and a frame may be a delta against another group's.

| Option | Verdict |
| --- | --- |
| Give out the keys of single frames | A frame holds several groups' bytes |
| Let a node decode any piece whose checksum the reader knows | The checksum has 32 bits, and a piece of one byte has 256 contents. Anything could be read by guessing |
| Run each command on a node | `restore`, `serve`, `diff`, `bisect`, `history` and `rescue` would each need a protocol |
| Let a node list all of the group's timeline objects, and relay those | The list needs every page and branch of the history before the first read, on each node that is asked |
| Relay the timeline under passes, and read bytes by address | **Chosen** |

With a catalogue the node gives a signed pass for each part of the timeline that it names, and with each page or branch the passes for what that names. It keeps no state, so a reader goes on at another node.
The reader's code for points, gaps and scans runs unchanged. Only the last step differs: it asks for ranges of volumes at its moment, in the order of their packs, and the node finds and decodes them again.

Three nodes, the lab's store with its default latency, the `dev` build, and a load average of 65 on 32 cores. The large volume had 5,000 scattered overwrites. Three runs each, alternately, and every image was compared:

| Restore of | By an administrator | By a limited operator | The nodes' processor time | Downloaded |
| --- | --- | --- | --- | --- |
| 4 MiB | 0.60 to 0.93 s | 0.44 to 0.83 s | The same | 4 MB; then none, from the node's cache |
| 400 MiB | 2.2 to 2.6 s | 4.5 to 4.9 s | 0.6 to 0.8 s, against 2.8 to 3.3 s | 129 MB, against 132 |

So a large restore takes twice as long. One node does all of the decoding, and the reader cannot fetch packs ahead. Spreading the reads over the nodes was not tried.

## What the last release must still read

0.5.0 refuses a stored value that has a field which it does not know. While a cluster is upgraded, its nodes read the audit log, and until they are restarted the processes beside etcd read the credentials.
Appending the new fields would have blinded both, even with no grant in use. So these two types leave out the new fields when they are empty.
