# `varve vm` deletes an overlay that has a guest's writes

**Found by** a model reader, at `97512ea5`. **State:** open.

An overlay is the only copy of what its guest has written since. `delete_if_unused()` and `free_overlay_path()` (`src/host/vm/disk_mover.cc:63` to `78`) delete any whose path is not, letter for letter, in a chain of a writable disk of the domain.

| Case | What happens |
| --- | --- |
| A command is cut short, and a disk that has an overlay is then detached, from the stored definition too | The next `vm protect` or `vm release` ends with `sweep()`, which deletes that overlay without a word if it lies in a folder that it sweeps. The file below lacks those writes, or has a part of them |
| `vm release --dir /images//` | The path is made absolute, but not normal (`src/cli/vm.cc:18`), so the overlay is `/images//NAME.1`. `begin_rebase()` takes its parent, finds `/images/NAME.1` free, deletes the live overlay, and makes the second one under that name. `finish()` then deletes that one, under the first spelling. The guest's writes are in no file until the merge ends, so a stop of the guest loses them |

The second rests on libvirt giving a path back as it was spelt.

## A way to mend it

Compare files, and not their names. Sweep only overlays of targets that the domain still has, and name any other.

No fix has been tried, and no test has been written. Nothing was run.
