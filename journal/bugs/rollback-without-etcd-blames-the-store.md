# A rollback in an outage gave advice that could not work

Found by the models that develop Varve.

## How it showed

Without etcd, `rollback` failed after 86 s, blamed the store, and advised `--no-undo-check`. That failed after 28 s more, and blamed a healthy node. With the store down, that option failed after 90 s, though the manual offered it for just that.

## Cause

The first step that needed etcd was the wait for shipping, which allows a minute without a commit. And the option never made a rollback independent of the store: the target's bytes are there. It helps only where the store can be read.

## Options

| Option | |
| --- | --- |
| Roll back from the journals and the nodes' caches | They have the writes since the target, and not what those replaced |
| Shorten the wait for shipping | A slow uplink would be refused |
| **Ask etcd first, and say what the option needs** | Built. It fails after 15 s, and names etcd. A call whose last try was cut short by its deadline also gives the error before |

It costs a rollback one more call. `test_a_rollback_without_etcd_blames_etcd`.
