# A standby at a second site

## The problem

After losing a site, 180 TB took 63 hours to restore, and failing back took as long again. The only way to a recovery time that does not grow with the data is to have the disks there already.

## A whole group after any crash

| Option | Verdict |
| --- | --- |
| Write in place, and fetch the rest after a crash | The crash may be the disaster, and the store may be out of reach |
| Two sets of disks, or snapshots | Twice the room, or a dependence on LVM or a file system's reflinks |
| An undo file | It reads each range before it writes it, and syncs for each batch. The disks are torn for the whole download |
| A redo file | Chosen. Each change is written twice, once in sequence. The disks are between moments only for the local copy |

First copies need no redo, since such a disk is part of no moment. Failing back was first meant to save the old bytes and then write in place. That would have left the old disks torn during the download, so it goes through the redo too.

## Keeping away from a splitter's disk

| Option | Verdict |
| --- | --- |
| Hold every disk's lock while the standby runs | One group of thousands could not fail over alone, and a restart forgets it |
| Learn it from the catalogue | A splitter writes long before it has shipped anything |
| A mark on the disk | A device has no room for one |
| A mark in the standby's folder, which `protect` sets | Chosen |

A splitter may be given a device's own path, and never see the folder. So the standby also notes each disk's time or count of writes. A stamp that differs only starts a comparison, and the content decides.

## Whether history still has the standby's moment

A lease would have the standby write the bucket. Without one its moment may expire, and it then [compares](restoring-what-differs.md). With the default retention that takes a stop of three days.

## Metrics

A port would need the cluster's certificates, which a standby does not have, or else be open to all. A file for the node exporter needs neither, and its age shows a standby that has died.
