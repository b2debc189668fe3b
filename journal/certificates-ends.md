# Certificates' ends

## The problem

A model tester gave etcd's members certificates of 45 s. Nothing warned, and nothing happened at their end either, since open connections outlive a certificate. The next restarts of two nodes stopped every write.
The same tester renewed an export's certificate on disk, and its clients were shut out while the group showed `protected`. Even the ends that were known reached only `doctor` and an alert, and not `status` or the webhook.

## Learning of an end

| Option for etcd's members | Verdict |
| --- | --- |
| List them with the other credentials when they are issued | The list would show a renewal that was never installed, and a member can be renewed while the cluster is down |
| Read the certificate from a handshake | It is the truth, but each survey would need a new connection to each member, and a member that is down would drop out of the report |
| **The process beside each member notes the end in etcd** | Built. A node does the same for `web.certificate` |

An export's files are on a host, and are from another authority. Its splitter reports their end as its trouble, which needed no new message.

`status` leaves out people's certificates and those of hosts that protect nothing. They stop no write, and one whose holder has left would keep it from ever being clean. `doctor` still names them.

## Renewal in place

| Holder | How |
| --- | --- |
| A node | It took up its certificate for the cluster already. Now also those for etcd and the console, and the one with which it signs for joining hosts. It then lists the new one as in service |
| A member | etcd reads its certificate's file at each handshake, so the process beside it only has to replace that file. Certificate and key are in one file, so that is atomic |
| An export | The files are read every 5 s, and loaded if they differ. A half-copied set fails to load, and changes nothing. A changed `ca-crl.pem` counts too, but closes no connection |

A certificate for etcd is taken up only from the same authority. A config of the same name that was meant for another cluster would otherwise cut a running member off.

Asio frees its verification callback with its context object, while OpenSSL keeps the context for each open handshake. By reading, swapping contexts would have failed those, so that callback is now OpenSSL's own.

## Tried

In one lab every node and member was given a certificate of 30 s, and then a renewed one in place. After the short ones had ended, two members and a node were restarted. A group and a bookmark were made, and `status` was clean.
No kept test shows that a node's new connections to etcd use the renewed one.

## What is left

The certificates of an export's clients are on other machines, and the store's is not ours. Neither is reported. A member that still runs an earlier release notes nothing.
