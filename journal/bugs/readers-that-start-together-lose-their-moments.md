# Readers that started together lost their moments

Found by a model tester of heavy use.

Of 120 `serve` commands that started at once, about half had no hold on their moment, and were not told. A collection then took it from under them.

A group's holds are one value in etcd, changed by compare-and-set. A node gave the whole loop 2 s, so losing the race for that long looked like an outage of etcd. It then answered from the store, with no hold.

Now only time without any answer from etcd counts, and a node makes one hold of a group at a time, so at most one for each node compete. A key for each hold would end the race, but a thinning could then no longer expect
one revision for all that it must spare.

A reader whose answer did come from the store asks again every 2 s, until its hold is made. It used to renew only its pin.

Reading for the same mistake found another: a hold whose pin had expired was dropped even if its reader made the pin again at that moment. That transaction now expects the pin to be absent.

The tests of `Holds` show these. Readers that start together wait for each other, some milliseconds each.
