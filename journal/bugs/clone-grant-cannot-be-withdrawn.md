# A clone's grant could not be withdrawn

Found by a model tester, in the manual, which admitted it.

## How it showed

An operator gave a host one point with a `for-host-NAME` bookmark. The host began a clone, and stopped. An administrator deleted that bookmark, and the fill's pin. The host could still read all of the point.

## Cause

The host keeps its grant, and `node/history/origins.cc` did not ask whether the bookmark or the pin still existed.

## Fix

A host reads another's volume only while the point has its pin, or a `for-host-NAME` bookmark. A node asks for the bookmarks at each such read. At first it kept them for 2 s, in which a host on a quiet machine read all of the case's volume.

Ending the grant with the `for-host-NAME` bookmark alone would stop a live disk whenever an operator reused that name for the host's next clone. A refused read waits, and does not fail, so that giving the point again resumes the fill.

## Test and cost

The case. One more call to the leader, and a read of etcd, for each read of another host's volume. While etcd does not answer, a node goes by the bookmarks that it last saw, and one read in 10 s waits a second.
