# After etcd's recovery, a volume was told that it had been retired

A model tester of the operator's tools showed it. Volumes that had never shipped came back in another order, and got other numbers. One whose old number had been given away took that for its retirement, and failed its application's I/O.

A number that is in use proves nothing. The state now keeps when each of the last 1,024 names was retired, and only that counts. A refusal of writes, which name their volume by number, now leads to a new attachment, which asks by name. Skipping numbers at an adoption would
have made every lost volume look retired. A splitter that really was fenced learns it one call later, and may not go alone meanwhile.

`test_a_volume_whose_addition_was_never_shipped_outlasts_the_loss_of_etcd` shows it.
