# `host teardown` hands back a half-filled disk

**Found by** a model reader, at `6f33089e`. **State:** fixed.

After `host setup --fill`, a teardown before the fill's end said to use the primary again, though parts of it were still zeros. `vm release` had had the same fault. It now refuses, after the same question to the splitter. We tried that by hand, with a running splitter and a killed one, and kept no test.

The same reader found two more:

- A teardown that the splitter refused had already disabled the devices, so the next boot waited for them. They are now enabled again. `test_one_command_sets_a_host_up_and_may_be_repeated_and_undone` holds that.
- The manual's way back to the first site never said to unmount, so writes in the page cache were left behind.
