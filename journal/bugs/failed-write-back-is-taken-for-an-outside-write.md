# A write that the kernel had dropped was blamed on another program

A model tester of the clients found it, on a thin device whose pool was full. The export answered with the older bytes. A checkpoint took them for a foreign write before its own sync had failed, and the copy sent them over the saved write.

A checkpoint now syncs before it believes a changed page, and a copy before each pass. A failed sync ends the service, and the next start rolls forward. A read that missed the cache asks for a pending error, through a descriptor of its own, since each is told only once; after one, all reads fail.
That costs one descriptor for each volume, and one system call for each such read.

`Proof.AWriteThatTheKernelDroppedIsRolledForwardAndIsNoOutsideWrite` shows the loss. Only the tester's script has shown the reads.
