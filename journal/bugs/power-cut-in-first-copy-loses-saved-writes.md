# A power cut in a first copy could lose saved writes

A model that reviewed the code found it, and a model tester showed it. Once history is thinned it no longer says which bytes of an uncopied range were written, so they cannot be rolled forward. Such writes were synced only where
`--keep-all` was under a day, on the bet that no host stays down for longer. It can, and the policy can be shortened meanwhile.

They are now always synced. Retaining what a silent host may lack would keep first copies fast, but would let one dead host stop expiry for good. The cost is one sync for each batch of writes to ranges that are not copied yet, in first copies and resyncs; it was not measured again.

The same code skipped a whole run of thinned history if any of it was dirty, with the saved writes in its clean part. It now leaves out only the dirty part.

`FirstCopy.SyncsAWriteToWhatIsNotCopiedYetWhateverTheRetention` shows it.
