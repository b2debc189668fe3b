# A resumed fill overwrote an unrelated disk

Found by a model tester of the clients.

## How it showed

A fill of two volumes ran with `--yes`, as a service must. It was killed before any client had written one of them, and that one's path came to lead to another disk. The next run overwrote all 4,096 of its pages, in 2 of 2 runs.

## Cause

We had reasoned that without a client's write there is nothing to lose, and so asked only the question that `--yes` answers. That forgot the other disk's data. A file of another size took the same way.

## Options

| Option | |
| --- | --- |
| Sample the first bytes that the copy writes | The volume's old disk has those too |
| Stamp a page of the target until the copy ends | Works for any device, but the copy and every client's write would have to step around it |
| Always ask at a terminal | Every reboot would stop such a service |
| **Go on only with the same file, a device of the same lasting name, or an empty file** | Built. The name is the one that a splitter uses, and is appended to the plan |

## Cost and tests

A device without a serial number or UUID, and a copy of the target, now need an answer at a terminal if no client has written them.

`test_a_fill_that_no_client_has_written_takes_no_other_disk` and `test_a_device_that_is_attached_anew_is_known_by_its_name`.
