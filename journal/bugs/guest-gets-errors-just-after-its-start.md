# A guest gets I/O errors if its splitter crashes just after it starts

**Found by** reading, while `varve vm protect` was built. **State:** open.

Before 9.2, libvirt cannot ask QEMU to wait for an NBD server that restarts. Outside the packaged units, the splitter arranges that through QEMU's monitor, within about a second of each start of the guest. A crash of the splitter in that second fails the guest's requests. See [the design](../running-guests.md).

No fix has been tried, and no test has been written.
