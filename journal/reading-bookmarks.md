# Reading bookmarks

## The problem

In [a stress test](stress-of-0.5.0.md), making 400 bookmarks read 725 MB from etcd, against 8 MB at a tenth of the size. A long list was already stored as a base and a few changes, so that it is not written again each time.
But making a bookmark read that base three times: to see whether the list is full, to change it, and to see whether the store may still show the name.

## Options

| Option | Verdict |
| --- | --- |
| A key for each bookmark | A commit must expect the whole list, and each catalogue carries it. It is also a new layout |
| The leader keeps the list, and trusts it | Readers' holds and fills' pins change it from other nodes |
| **Remember the base, which never changes under its id** | Built. The list's own key is still read each time, so nothing is trusted that was not before |

A node remembers the bases of the 64 lists that it has read last. The check of the name takes the base that the group's commits had read already.

## Result

In the simulated world, 100 bookmarks on top of 1,000 read 310 KB from etcd, with the commits that they cause. The list has 21 KB, so by arithmetic it was over 6 MB before. `ALongListIsNotReadFromEtcdAgainByEachBookmark` holds that.

## What is left

A base is written once in 32 changes, and then read twice. That still grows with the list, but is about 3% of what was read. A list has at most 4,096 bookmarks.
