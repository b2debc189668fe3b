# An upgrade ran an unrelated process's program as root

Found by a model tester.

## How it showed

A host's splitter had been replaced once, and another user's `sleep` had since got the first one's process id. The upgrade's reload kept `sleep` as `old-program`, and a restart ran it as root. In another run that process got SIGTERM.

## Cause

The successor asked `SO_PEERCRED` who its predecessor was. That names whoever called `listen`, and the listening socket is handed from splitter to splitter.

## Fix

The successor takes the id that the kernel attaches to the predecessor's first packet (`SO_PASSCRED`), opens a handle on it, and then checks that the connection is still open. A process closes its files before its id is free, so the handle is of the right one.

Programs are copied and signals are sent only through such a `HeldProcess`. Another user's program is never kept. The hooks' shells and their children, which are found in `/proc`, are held too.
The other uses of an id are of a child that has not been reaped, and the successor's id that goes to systemd as it takes over.

## What else was considered

The predecessor could send its id, but at an upgrade it is the old release. `SO_PEERPIDFD` names the first listener too.

## Test and cost

`Door.LeadsToTheProcessThatAnswersAndNotToTheOneThatFirstListened`.

It needs `pidfd_open`, which Linux has had since 5.3.
