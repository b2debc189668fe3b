# A crashed TCP client barred a rollback

**Found by** a model tester. **State:** fixed.

## How it showed

A hypervisor that used a volume over TCP lost power. `rollback` was refused, since a client was still connected, and would have been for 2 hours and 11 minutes.

## Cause

The socket had the kernel's default keepalive.

## The fix

| Option | |
| --- | --- |
| A shorter keepalive | The kernel sends no probe while replies are unacknowledged, and then retransmits for a quarter of an hour. A busy client that crashes is in that state |
| `TCP_USER_TIMEOUT` | It also ends a client that is only paused, once its window is full |
| **Probe every 10 s, and hang up when a probe or a retransmission is overdue and the machine has been silent for 45 s** | Built. A paused client's machine answers. It also covers connections that an earlier splitter has handed over |

## Tests

`test_a_client_whose_machine_has_crashed_is_dropped_and_a_paused_one_is_not`, and the case.
