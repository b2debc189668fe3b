# Gigabits are read as gigabytes

**Found by** a model tester of stress and odd input. **State:** fixed.

## How it showed

`varve plan --uplink 1Gb/s` approved a link that was eight times too thin, and `store.uplink = "8Mb/s"` uploaded at eight times its cap.

## Cause

Rates were put in lower case and read as sizes, so `b` was a byte unless `it` or `ps` followed.

## Options

Reading `Gb/s` as bits follows the standard, but would silently cut the uplink of anyone who typed `400mb/s` for bytes to an eighth. Either guess is wrong for someone. So a rate is refused unless its unit
is plain: `B`, `Bps`, `bit` or `bps`. The refusal gives both spellings. A bare `1G` has the same fault, since `iperf` reads it as bits, and is refused too. Sizes are as before, since nobody gives one in bits.

The same report said that `--at ''` means now. That is mended with [the other faults of the parser](drill-passes-as-its-brackets-are-dropped.md).

## Tests

`Units.ARateThatMayMeanBitsOrBytesIsRefusedWithBothSpellings`.

## Cost

A node whose config has such a rate does not start until it is spelt out. The changelog has the step.
