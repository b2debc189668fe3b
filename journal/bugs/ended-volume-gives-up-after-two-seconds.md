# Two silent seconds left a volume unprotected until its next start

The first check by model testers found it. A volume whose protection had been ended waits only 2 s for the cluster, so that its application keeps its disk. It then never asked again, though its group was back.

It now passes I/O through and goes on asking until it has an answer. If it can attach, it is protected from then on, with its clients connected. Waiting longer before serving would have made a deleted group's hosts depend on the cluster.

`Ending.AVolumeThatStartedInASilenceIsProtectedOnceItsGroupIsHeardOf` shows it.
