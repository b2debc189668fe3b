# Networks: details

Rare cases and exact rules that [the manual's page](../../docs/networks.md) leaves out.

## Names

An address is `HOST:PORT`, with an IPv6 number in brackets. A name may have IPv4 addresses, IPv6 ones or both. A node or an etcd member that goes by a name listens
on every interface, in both families. So does `[::]` in `node.listen` or `web.listen`, and `0.0.0.0` is IPv4 alone.
A machine may have further addresses, and send from any of them: callers are known by their certificates.

A name that is in use is looked up every 5 s. A connection to a store, a proxy or etcd that goes by a name takes no new request after 30 s. So when a name moves, requests follow
within about 35 s, even if the old address still answers.

A name with several addresses works while one of them does. The next address of a node is tried after 250 ms, and that of a store, a proxy or etcd after about 5 s. One that has failed is tried last for ten minutes.

## A proxy

A proxy may limit how long an upload takes. After one cut, a node [sends less at once, and in parts](../../docs/design/shipping.md#the-store). That works if the limit is over 10 s, and each node's share of the link carries 5 MiB within it.

A proxy that answers is used, even if it refuses. With `--set store.proxy=URL`, a command uses only that proxy.

## Keys from a command

| Situation | What happens |
| --- | --- |
| Half of the keys' life has passed | It runs again, while requests go on with the old keys |
| The store refuses the keys | It runs again, at most once a second. If it prints other keys, the request is repeated |
| It fails | The last keys are used for as long as the store takes them, and the log has a warning |
| `store.access_key` is set too, in the file or the environment | Those keys are used, and the command is not run |
| The setting changes | A node needs a restart |
