# Real networks and stores

A trial as a new user, and public reports about other tools, gave four sites where Varve failed. [The manual](../docs/networks.md) has today's rules.

| The site | The cause | The fix | Not chosen |
| --- | --- | --- | --- |
| Names with only IPv6 addresses | A name bound `0.0.0.0` | It binds `[::]` for both families, whatever `bindv6only` says, or IPv4 on a kernel without IPv6 | Binding what the name resolves to: Debian gives a machine's own name a loopback address |
| A TLS proxy under a private authority | libcurl keeps a proxy's authorities apart, and got none | `store.proxy_ca`, or else `store.ca` | `store.ca` alone: it replaces the system's authorities, so a private proxy before a public store would fail |
| A kit that names the lost site's proxy | It was the only route | A kit's reader tries the store directly when the proxy cannot be reached. One that answers is obeyed | Leaving the proxy out of kits: that mends no existing kit, and breaks drills at the site |
| The store's name moves, and the old gateway answers 503 | Retries kept the old connections busy, so they never closed | A connection to a name is not reused after 30 s | Closing those whose address has left the name: large stores rotate their addresses, so that would close more. The cost of the handshakes was not measured |

## Keys that expire

Roles, web identities and vaults each have a protocol of their own. `credential_process` is one hook that their tools already speak, and needs no client for a metadata service.

Keys are renewed at half of their life, in the background, so a slow command delays no request. A fixed margin, such as five minutes, would run the command for ever on keys that live less.
The node's clock may be wrong, so expiry never refuses a request: the store's refusal runs the command again.

The kit keeps the command, since drills at the site need it. Keys in the environment beat it, so a kit still works where the command does not.

## Not run

No etcd 3.7 could be installed: the newest that conda-forge offered was 3.4.16. [Its flag](etcd-barrier.md#etcd-37) is still tested only against a script that stands in for it.
Nor were AWS's own token service, a kernel without IPv6, or a tunnel through a proxy to an HTTPS store.

## A command for keys that hangs

Past their expiry, every request waited for the command, for 30 s each time, though the store still took the keys. Now only a process that has never had keys waits. The store's refusal of old ones already made it ask again.
