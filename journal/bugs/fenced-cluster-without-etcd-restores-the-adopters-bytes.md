# A fenced cluster without etcd restored its adopter's bytes

Suspected by a model reviewer, and shown by a model tester of the operator's tools.

A cluster whose bucket had been adopted refused restores, until its etcd went down. A node then took the newest catalogue from the store, which was the adopter's, and skipped the test of the fence, since that needs etcd.

Each node now watches the owner's record, and so remembers its era and any verdict. After reading a catalogue from the store it looks for the next era's label, which an adopter writes before any catalogue. Comparing only the
catalogue's era would miss a fenced cluster whose adopter has not published yet, and trusting only the remembered verdict would miss an adoption during the outage.

`Adoption.TheOldClusterGivesReadersNothingOfTheNewOnesWhileItsEtcdIsDown` tries both orders. It costs one watch for each node, and one GET for each catalogue that is read without etcd.
