# Small compressed files took gigabytes

Found by a first group of model testers and reviewers of 0.2.0.

## How it showed

A host wrote 1,024 zstd files of under 4 KiB, each a nearly empty tile of 1 MiB, to blocks that were not neighbours. The leader's memory grew by 2.3 GB.

## The cause

The bound of 24 bytes of text for each byte was given afresh to each run of adjacent writes, and was looked at only after a block had been parsed. So each
run could always make one block, of up to 3 MiB. The bound on a batch's text is looked at between jobs, and one job had 256 such runs. LZ4 did the same.

## The fix

A search has one allowance for its whole job, and the parser's buffer is capped at what is left of it.

An allowance for each job alone would not do: a job is of one volume, so many volumes would each get their one block. An allowance for each run, with the
cap, would refuse a 4 KiB write with 100 KiB of text in a job that has megabytes to spare.

Deflate was read for the same mistake. Its allowance is already one for each volume. It may pass that by one section, but those are counted against the
batch's bound, job by job. A cap there would break streams whose last few bytes come in a later batch, so it stays.

## The test

`Folds.SmallBombsExpandOnlySoFarThoughEachLiesApartOrInItsOwnVolume`, with zstd and two framings of LZ4. Without the fix 256 KiB of writes make 32 MiB of text.

## The cost

A volume whose writes of a batch expand over 24 times in all has the rest stored as it came. Such data is small as it is.
