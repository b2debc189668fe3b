# Invitations

## The problem

In a model tester's trial of 0.5.0, each enrolment and renewal needed the cluster file, which holds every key. So the tool that sets hosts up needed it, and the audit log called everyone `founder`. With 400 hosts
enrolled that never ran, `status --attention` showed nothing.

## Who signs

The authority's certificate has a path length of zero, so it can have no intermediate that TLS libraries accept.

| Option | Verdict |
| --- | --- |
| The authority's key on the nodes | A stolen node could make administrators |
| A key derived from the bucket's | Operators have that key |
| No signature: etcd lists each host's key | After the loss of etcd no host could connect |
| A second authority for hosts, with its key in etcd or in the nodes' configs | An upgraded cluster needs a step with the cluster file, and so does a recovered etcd. A stolen node could sign for ever |
| Each node signs with its own key, and the host shows both certificates | **Chosen.** No new secret, and nothing to set up |

The nodes check that chain themselves: the signer is a node of this authority, and the holder is a host. Revoking a node must not stop the hosts that it signed for, but must stop what it signs afterwards.
So a revoked node's certificates count only if etcd lists them. The thief could reuse a listed serial, so the serial is a digest of the key, the subject and the expiry.

Capping a host's certificate at its signer's expiry was rejected: all hosts would then expire with the nodes, and one that was off during that month would need a new invitation. It may outlive the signer's by two years at most.

## How a host without a certificate gets in

| Option | Verdict |
| --- | --- |
| Over HTTPS, with the token as a password | That port may be off, or have a certificate from another authority |
| A handshake without a client's certificate | Strangers would reach the parser of messages |
| A whole key and chain in the token | About 1,900 letters |
| The token's secret is an Ed25519 key, and the cluster lists its digest | **Chosen.** The handshake refuses strangers, and the secret is never sent or stored. With three addresses the token has about 260 letters |

A join marks the invitation with the digest of the host's key, in the transaction that lists the certificate. A repeat with that key succeeds, since the first reply may have been lost.

The parser of tokens ran under libFuzzer and the sanitizers for 130,000 inputs, also behind its checksum, with no finding.

## Figures

Three nodes, the `dev` build, and a load average of 65 on 32 cores:

| Invited and joined | Took |
| --- | --- |
| 1 host | 0.2 s |
| 400, eight at a time | 25 s |
| 400, one at a time | 100 s |

Forty runs of `invite` took 5.1 s, of `join` 4.8 s, of `enrol` 4.8 s, and of `token` 4.9 s. So the time is that of starting any command and shaking hands on that machine.
With 801 idle hosts, `status --attention` took 0.27 s, and named them in one line.

## Hosts that protect nothing

The list does not say when a certificate was issued, so an enrolled host counts as new while its expiry is within an hour of two years away. A second site enrols its hosts long before it needs them, and has no group until then.
A warning that never ends would teach people to ignore it, so a cluster without groups gives none.

## Setting a host up

The same tester counted twelve steps for each host. `varve host setup` joins, enables the splitter, adds the volumes to it, and enables a device for each.

It gives the volumes to the running splitter, and does not write `VOLUMES` in `/etc/varve/volumes`. That way a refusal, such as of a mounted disk, is the command's own error and not a line in a log, and no file of the operator's is edited.
A repeat finds its token used, and goes on with the config that is there if that names the same host and authority. `teardown` keeps the config and the state directory, since without them the way back needs a new invitation and a full copy.

The tests run the real splitter by the unit's own command line, under a stand-in for `systemctl`. It has not been run under real systemd, or with the kernel's NBD devices.
