# A failing webhook needs no attention

**Found by** reading, while the webhook was built. **State:** fixed.

A webhook whose events are not delivered shows in `varve webhook show` and in the log. `status` and the metrics do not name it, so someone who relies on the webhook alone hears nothing.

## Fix

While an event waits and its last try has failed, `status`, the metrics and the console have the cause `webhook-failing`, since that event's time. They do not give the error, which may name an address that only administrators may see.
The webhook is not told of this cause: it would hear only once the failure is over.

## Test

`test_changes_outlast_a_failing_receiver_the_sender_and_etcd`.
