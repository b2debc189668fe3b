# Hooks speak to systemd for the splitter

Found by a model tester.

## How it showed

A PostgreSQL that `thaw` had started sent `STOPPING=1` to the splitter's notify socket at the next `freeze`. A socket stood in for systemd, which by its manual would then stop the unit.

## Cause

Every program that Varve started inherited its whole environment: hooks, the store's credential command, and the commands of drills and recoveries.

## Fix

All of those get `environment_for_others()`, which lacks systemd's variables for this process, the store's keys and the authorities'. Only another process of Varve that does a part of this one's work gets everything.
A list of variables to keep, as for etcd, would break users' commands, which may need any, such as `PGHOST`. The cost is that a command which calls `varve` no longer inherits the store's keys.

## Tests

`test_a_hook_gets_neither_the_service_managers_socket_nor_the_stores_keys`.
The first case is `tests/known_issues/fixed/hooks-speak-to-systemd-for-the-splitter.py`.
