# One node shipped to the old bucket

Found by a first group of model testers and reviewers of 0.2.0.

After a move of the bucket, a node that was added later still named the old one. It had the right label, so that node shipped there, all was green, and the journals let go of writes that the
cluster's bucket lacked. In a second case the cluster started over in a new bucket, and one node went on committing objects of the old one into the new era.

The label was the only test of a bucket, and a copy has it too. Its verdict was also kept for 20 s, across a change of era.

Now the other nodes must see what a node has just stored, and a fence reads the era from etcd and expects it in its transaction. [Which bucket is ours?](../which-bucket-is-ours.md) has the options and the cost.

`Bucket.ANodeThatNamesACopyOfItShipsNothing` shows it with a new group, which has no history to give the copy away.

## When no other node answers

At first, silence counted as agreement for a minute, so that one node's outage would not stop the others. Waiting for a vote would stop the last node that can reach the store.
But etcd knows the latest commit of every group, and a copy lacks those once any group has committed elsewhere. A node that gets no answer now looks for up to 16 of them, and ships nothing if one is gone
with its predecessor or its objects. It asks again after 10 s. If the copy has them all, it is as complete as the bucket, and using it is a move.

`Bucket.NorDoesItWhileTheOthersCannotReachTheirs` shows both sides. It costs a listing of the records and about 16 GETs every 10 s, only while no other node answers.
