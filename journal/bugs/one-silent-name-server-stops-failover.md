# One silent name server stops failover

**Found by** a model tester of the clients. **State:** fixed.

## How it showed

A cluster went by DNS names, and the first of two name servers fell silent, so each look-up took 5 s. A node died. No failover came, and writes waited until that server was back.

## Cause

Each new connection began with a look-up, and every caller gave up in under 5 s. The answer that came later was thrown away. libcurl did the same for etcd, and also stopped its thread until the abandoned look-up had ended.

## Options

| Option | |
| --- | --- |
| Longer timeouts | They are what makes a failover take under a second |
| Look each name up once | A machine that is renumbered, which is why names are used, would never be found |
| A resolver library with its own cache | It would bypass `nsswitch.conf`, and an entry that has expired waits all the same |
| **One book for the process, whose old answer serves while a thread gets the new one** | Only a name's first use waits |

A failed look-up keeps the old answer, so the cluster also goes on with no name server at all. libcurl is given the book's addresses. The start of an etcd member looked names up on its loop, and uses the book too.

## Tests

`test_a_group_fails_over_and_ships_while_one_of_two_is_silent`.

## Cost

A name that has moved is tried at its old address until the next look-up: up to 5 s, and one try. A name in use is looked up every 5 s, whatever its TTL.
