# Rare cases of an upgrade

The full rules behind [the design page](../../docs/design/upgrade.md), as they stand in release 0.6.0. That page defines the words.

## The parts

| Part | Code | What it does before the switch |
| --- | --- | --- |
| A new node | `node/admin/upgrade_desk` | Listens at its address, and answers only the calls of `protocol/upgrade_messages.h`. It does not open its journal |
| A new splitter | `host/service/standby` | Asks every node that it knows for orders, and names the volumes that it can take over. One that has no predecessor holds its volumes already. It ends if its predecessor does, a later one stands by, or its program is no longer installed |
| `varve node prepare` | `node/admin/upgrade_readiness` | Leaves a process, the *witness*, which answers through etcd that its node would restart as the new release. It ends with the old node, at `--cancel`, or when its own path leads to another program. A node that runs its kept program starts one too |
| The old program | `base/io/kept_program` | `node prepare` and a splitter that stands by keep a copy. A node that restarts while another waits, or a splitter that finds the cluster old, runs it |
| `varve upgrade` | `cli/upgrade.cc` | Asks a waiting node to advance, until the upgrade is over. It keeps no state |

## The switch

The first host has 40 s to hold, since no write waits for it. The others then have 4 s, or 8 s after an attempt that was too slow. If all hold, the node checks everything once more. A new splitter finishes its replacement without waiting for its volumes to start. Five seconds after its start, a node gives the groups their policy back.

## When an attempt fails

| Situation | Rule |
| --- | --- |
| The node does not know whether its switch went through, or has died in an attempt | The switch expects the revision of the key `protocol`. So the node writes that key before it says "called off", and whenever it starts to wait |
| A splitter hears no outcome for 6 s | It gives the clients back if an old node answers. Otherwise it keeps them, since the old splitter could not serve them either. A wrong choice only makes writes wait |
| A host's log is one that no old node can serve | The switch does not wait for that host, whose writes already wait |
| A new splitter dies in an attempt | A shell that waits beside it runs it again |
| An old splitter does not hand over after the switch | Its successor ends it. The primaries have every acknowledged write |
| An old node runs or starts after the switch | It ends, since `protocol` has a later version than its own |

Nodes up to release 0.3.0 do not read that key. To end them, the switch also moves the list of nodes, and leaves a value under `nodes/` that they cannot decode.
