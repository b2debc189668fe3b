# A failing webhook needs no attention

**Found by** reading, while the webhook was built. **State:** open.

A webhook whose events are not delivered shows in `varve webhook show` and in the log. `status` and the metrics do not name it, so someone who relies on the webhook alone hears nothing.

No fix has been tried, and no test has been written.
