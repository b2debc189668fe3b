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
