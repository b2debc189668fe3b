# A trim failed when descriptors were short

A model tester of the fixes found it. [Reading around the cache](zeroed-range-comes-back-on-a-device.md) opens the device again, and that failure reached the client and opened a gap.

Without a descriptor, 2 MiB at each end of the range are now written, and the cache is believed in between, where the failed call has emptied it. Writing the whole range could fill a thin pool. Keeping a descriptor open would cost one for each volume and each restore's target.

`test_a_zeroed_range_reaches_a_device_that_cannot_zero` shows it.
