# Rights and invitations: details

Rare cases and exact rules that [the manual's page](../../docs/rights.md) leaves out.

## Grants

An identity may have 64 grants.

Grants change by a new certificate and the revocation of the old one. A running splitter takes up its host's new config within seconds, and an open connection keeps its old grants until that revocation.

## What a limited identity sees

- Other groups, their volumes and their hosts are left out of lists, `status`, the API and the metrics. Asking for one by name is refused with exit code 1, or HTTP 403, in the same words whether or not it exists.
- It sees the nodes, with their load, and the cluster's total rates. It does not see the text of the store's errors, which may name other groups.
- It never gets the bucket's key, or a pack. The nodes fetch and decode its reads, so a large restore costs them processor time. [The journal](../rights-by-group.md) compares the speeds.
- A host is refused outside its groups, so a slip in its command line harms no other group. The splitter logs the refusal, and serves its other volumes.

## Invitations

| | |
| --- | --- |
| A token ends | When it is used; after `--valid`, which is at most 30 days; with `varve credentials revoke` of its id or its host's name; or with its inviter's certificate |
| A limited administrator | Invites only to groups that it manages, and by default to all of those. It cannot invite the name of a host that has other groups, or is invited to them |
| A mistyped token, or a file that exists or cannot be written | Is refused before the token is used |
| A host that was rebuilt, or whose certificate has expired | Invite its name again. `join --replace` keeps the rest of an existing config, such as its hooks. Its earlier certificate stays valid until you revoke that id |
| A host that protects nothing | Needs attention, as `host-idle`: at once if it has joined, and after an hour if it was enrolled with the cluster file. A cluster that has no group yet, such as a second site's, reports none |

The token holds the nodes' addresses from the inviter's config, and the authority's public key, so the host believes only this cluster's nodes.

A joined host's certificate lasts two years. Its splitter asks once an hour, and renews it with a new key when half of that has passed. It rewrites the config file, so it must be able to write that folder, and warns in its log if it cannot.
On the host, `varve credentials renew /etc/varve/host.toml` renews it at once. Revoking a certificate's id also revokes the renewals that the host made of it.
A host that was enrolled with the cluster file does not renew itself: invite it, and run `join --replace`.

A node signs these certificates with its own key, and can sign only for hosts. They outlive that node's removal or revocation. Once a node is revoked, the cluster accepts only those of its certificates that etcd lists, and their hosts renew them within the hour.

After [etcd is recovered](../../docs/operate.md#etcd), let the splitters run for an hour before you revoke a node, or invite its hosts again.
