# The encryption alarm named a moment inside the first copy

**Found by** a model that tried the console. **State:** fixed.

A volume was overwritten with random bytes within a minute of its first copy. The alarm named a moment inside that copy, which is refused.

An attack is dated from the oldest write that still waited for a verdict, or from a sample just before that had looked compressed. The copy's records counted as such writes.
Now a copy's bytes count only for what the volume holds, and never date an attack. An attack that really began during the first copy names the first point, since there is no earlier one.

`Encryption.ACopyOfCompressedFilesDoesNotDateIt` and `Encryption.OneThatBeganInTheFirstCopyNamesTheFirstPoint` show both.
