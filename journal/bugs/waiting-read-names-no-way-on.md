# A read that waits for the cluster names no way on

Found by a model tester. Fixed.

A `gap` group went on from an unchecked `--from` device, and the cluster failed. The application's next request was a read. It waited, as it should, but the log never named the `--supersede` that frees it. With a write first, it does.

`until_read_is_free` warns only once the volume is alone. The change that made such reads wait also removed what let a volume go alone for a read.

That is back: a read that has waited for `--max-stall` lets a `gap` group go on alone. The read itself stays held, and the log names the way on.

[The case](../../tests/known_issues/fixed/waiting-read-names-no-way-on.py) fails without the fix.
