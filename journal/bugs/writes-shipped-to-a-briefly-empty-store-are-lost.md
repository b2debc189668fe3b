# Commits went on top of objects that the bucket did not have

Found by a model tester of the core, and by a model reviewer.

The store ran for 25 s without its disk, or went back a few commits. Afterwards all was green and `wait --shipped` succeeded, but `latest` exited with 6, and a pinned bookmark was gone.

An acknowledged PUT was taken for proof that the bucket has the object. And a leader that found its catalogue missing published it again, which also wiped out the only sign of the loss.

Now a commit looks for its objects and its predecessor first, and a missing catalogue is published again only beside its objects. [Which bucket is ours?](../which-bucket-is-ours.md) has the options and the cost.

Writing the tests showed two more of the kind. A commit could lean on another group's pack that the bucket had lost. And a bucket that had lost only idle commits had a hole in its catalogues' numbers,
so a reader without a listing took an old one for the newest.

`Bucket.NothingThatWentToABrieflyEmptyOneIsCalledShipped` empties the store before each upload of a commit, for 20 ms to 40 s. The other tests of `Bucket` take it back, with and without writes and restarts.
