# `bisect` named moments on no evidence

Found by the first group of model testers.

## How it showed

An end at which the command exited with 125 was named as the last that passes, or the first that fails. And when scratch was full, the command's failed writes made a good moment bad.

## Cause

The ends were only checked for the opposite verdict. Only failed reads of history ended a search.

## Options

| Option | |
| --- | --- |
| Refuse 125 at an end | The search may still find both verdicts inside |
| **Search, and fail only if such an end would be named** | No right answer is lost |

Any request that Varve itself fails, in the overlay too, now ends a search or a drill with that error.

## Test and cost

`test_bisect_names_only_moments_that_were_judged` and `test_bisect_takes_no_failed_write_of_its_own_for_a_bad_moment`. It cost nothing.
