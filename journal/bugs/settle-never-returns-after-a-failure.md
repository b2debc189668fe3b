# Waiting for a volume's writes never ended once it had failed

Found by a model's design review.

`WritePath::fail` answers the unsaved changes but leaves them queued, so `settle` waited for good, and a comparison or the end of a fill hung in silence. `settle` now throws the failure once only such changes are left.
It costs nothing. `WritePath.SettlingEndsWithTheFailureOfAChangeThatWaited` shows it.
