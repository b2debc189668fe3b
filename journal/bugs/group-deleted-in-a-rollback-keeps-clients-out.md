# Ending protection during a rollback kept clients out for good

A model tester of the clients found it. One of two hosts died in a rollback. The other's volume had gone back whole, and waited. The administrator deleted the group, or retired that volume, to get its application running. The splitter
logged "It is served", and refused every client until it was restarted.

Three things keep clients out: a promise, a half-done primary, and the log's word that the volume has a part in a rollback. The end of protection forgot the first and refuses the second. The third is cleared only by an answer from the log, and
there was no log left to answer.

That word now counts only while the volume is protected. A callback from the end of protection could have cleared it instead, but an answer that was still on its way would have set it again. A primary that is half rolled back is
still refused. It costs nothing.

`Rollback.LetsClientsBackToAWholeVolumeWhoseProtectionIsEnded` shows it.
