# An unrelated dead mount kept block devices from starting

Found by a model tester.

A loop device lay on a mount that hung, and a restarted splitter then served no block device. To see whether a device is in use it looked up every loop device's backing path, and that look-up waited for the mount.

Such a path is now looked up only if the kernel has all of it cached, and is otherwise compared by name (`base/io/in_use.cc`). The case `unrelated-dead-mount-keeps-devices-from-starting` shows it.
