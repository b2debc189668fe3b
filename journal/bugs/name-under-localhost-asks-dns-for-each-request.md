# A store under `.localhost` asked DNS for each request

**Found by** a model, since four tests against MinIO took 45 to 80 s on an idle machine. **State:** fixed.

## How it showed

The tests reach their bucket as `varve.localhost`. Under `strace`, one sent 110 pairs of queries to the machine's DNS server, and stood still for 5 s when an answer did not come.

## Cause

Each request waits until its host has been looked up, and a name that was not found is looked up again. glibc asks DNS for names under `.localhost`, and gets nothing. libcurl then knows the name by itself, so the request succeeded, and nothing was logged.

## Fix

Such names are this machine's, as RFC 6761 says. Any other name that is not found fails its request, and one that has been found is never waited for again.

## Test

`AddressBook.ANameUnderLocalhostIsThisMachine`. The four tests now take 2 to 9 s on a busy machine.
