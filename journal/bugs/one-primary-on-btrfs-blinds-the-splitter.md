# One primary on btrfs turned off the watch on the others

A model tester of the clients found it. All primaries shared one fanotify queue, and the kernel refuses to mix a btrfs subvolume or a FUSE mount with any other file system in one. Whichever came second ran unwatched.

A primary that no queue takes now gets a new one. A queue for each primary would run into the limit of 128 for each user. It costs one more read at each look, for each such file system.

Only its tester's script has shown it, since the tests have no btrfs.
