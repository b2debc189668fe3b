# A splitter that is killed in a rollback stalls it for minutes

Found by a model tester.

## How it showed

Six volumes of 128 MiB roll back in 4 s. Their splitter was killed at the first change, and started again at once. After 90 s none had gone back, so none could be served, with every node and the store well. The command exited with 3, "no answer from the splitter", though that ran. It showed in three runs of three. The one that was waited out ended after 307 s. A random test met it too, with only two volumes, after earlier restarts in other rollbacks: that one stood still for over three minutes.

## Cause

By reading: each of the dead splitter's passes keeps up to three steps of 32 MiB in `awaiting_hosts` (`DigestPass::send_sorted` in history/digest_pass.cc). A node has 256 MiB of that for all groups (history/group_reader.h), and drops an idle pass only after `kDigestPassLifetime`, five minutes (node/history/service.cc). A new pass over the same volume does not end the old one. It answers `kNotYet`, so `read_digests` (host/splitter/digest_check.cc) never tries another node. Other groups' rollbacks through that node would wait as well.

## Fix

A pass remembers its volume's session, and the first pass of a later session ends it. A shorter lifetime would also end the passes of hosts that are only slow.
A splitter that attaches again while it compares may have to begin that pass anew. The passes of a fill, or of a splitter that never returns, still last five minutes.

## Test

`Rollback.ANodeDropsADeadSplittersPassesAtItsSuccessorsFirst`.
