# Protecting a virtual machine: details

Rare cases and exact rules that [the manual's page](../../docs/vms.md) leaves out.

- The last point before `vm release` is one moment of all the disks. If the guest is protected again, that point is pinned for a week.
- A half-protected guest has no point. A half-released one has its last point from when the release began.
- A guest whose command was cut short can be restarted. If it was being throttled, that lasts until a command is run again.
- With the packaged unit, `vm protect` enables each device's `varve-attach@` unit, and libvirt lets the guest open only that device.
- The splitter asks libvirt about each of its guests every 5 s, or every second in turn if it has more than five. It also reports a fault that only the stored definition has, which holds from the guest's next start.
