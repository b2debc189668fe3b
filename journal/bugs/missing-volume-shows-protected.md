# A missing volume shows as protected

**Found by** a model of the first check of 0.2.0. **State:** fixed.

## How it showed

One of a host's two paths was mistyped. The group was `protected`, with nothing to attend to, and its restores lacked that volume. Only `host list` knew.

## Cause

The diagnosis knew only the volumes in the group's log. The host's announcement of the failure went to another page.

## Fix

A volume that a host has announced as failed, and that its group does not have, is the cause `volume-failed`, with the host's reason. The group is `no-splitter`.
It is not in the log, or a typing slip would refuse every point of the group. So `wait --protected` does not wait for it.

It does not expire, since a host that dies after the failure has not mended it. It ends with the host's next announcement, or its revocation.

## Tests

`test_a_volume_that_never_started_needs_attention_until_it_is_mended_or_given_up`.

## Cost

Each survey reads the hosts' records from etcd. Hosts that share one name overwrite each other's.
