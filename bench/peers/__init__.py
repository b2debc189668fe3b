"""The write path beside QEMU's splitter, Ceph RBD and plain nbdkit, on the same fio jobs."""
