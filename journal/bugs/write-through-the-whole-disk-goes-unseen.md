# A partition that was written through its disk passed for unchanged

A model tester of the clients found it. A device's count of writes leaves out what reaches its bytes through the disk under it, or from another machine, and an equal count was taken for proof.

A device is now compared after any stop of over 10 s, and a partition also whenever its disk's count has moved. Comparing after every stop would have read each volume at each replacement. It costs one background read of the volume, as a reboot already did.

`Proof.AnEqualCountDoesNotProveADeviceThatWasStoppedForAWhile` shows it.
