# `varve vm` deletes an overlay that has a guest's writes

**Found by** a model reader, at `97512ea5`. **State:** fixed but for one case.

An overlay is the only copy of what its guest has written since. `delete_if_unused()` and `free_overlay_path()` (`src/host/vm/disk_mover.cc:63` to `78`) delete any whose path is not, letter for letter, in a chain of a writable disk of the domain.

| Case | What happens |
| --- | --- |
| A command is cut short, and a disk that has an overlay is then detached, from the stored definition too | The next `vm protect` or `vm release` ends with `sweep()`, which deletes that overlay without a word if it lies in a folder that it sweeps. The file below lacks those writes, or has a part of them |
| `vm release --dir /images//` | The path is made absolute, but not normal (`src/cli/vm.cc:18`), so the overlay is `/images//NAME.1`. `begin_rebase()` takes its parent, finds `/images/NAME.1` free, deletes the live overlay, and makes the second one under that name. `finish()` then deletes that one, under the first spelling. The guest's writes are in no file until the merge ends, so a stop of the guest loses them |

The second rests on libvirt giving a path back as it was spelt.

## Fix

An overlay is deleted only by the step that has just left it, or by the sweep once the guest is wholly on the primary that it was made for. A new overlay takes a name that no file has, and deletes nothing. Whether a domain uses a file is asked of the file, and not of its name.

| How the sweep knows whose an overlay is | Verdict |
| --- | --- |
| By the target in its name | Another disk may have taken `vdb` since, and the test does just that |
| By a mark made before each switch | One more file, and a kill between the mark and the switch leaves it wrong |
| It does not, and deletes nothing | Each kill would leave a file that nobody dares to delete |
| By a checksum of the primary's path in its name | Chosen |

Any other overlay of the domain is named in a warning, and that includes what a kill of 0.5.0 left behind. If a user detaches a disk with an overlay, and attaches the file below in its place, the sweep still takes that overlay. The guest has written the file since, so the two no longer fit.

## Test

`test_an_overlay_is_deleted_only_once_its_guest_has_its_writes`.

## What is left

A second model reader called the last case above a loss, and we agree: the operator may not know that the overlay was the newer. The sweep cannot tell it from one whose merge ended just before a kill. A mark that is made once the merge is ready, and that the sweep demands, would leave only the kills between the mark and the switch.
