# A finished fill cut a volume that had grown

Found by a model tester of the operator's tools.

## How it showed

After a handover the volume was grown and written. The same `serve --fill` then ran again, as a forgotten service would, and truncated the primary unasked.

## Cause

Opening an image always set its size, and a matching plan skipped the question. The file's identity was the same, so that would not have helped.

## Options

| Option | |
| --- | --- |
| Remove the plan when the fill ends | A crash before the handover would then overwrite the clients' writes as a new fill |
| **Give the file its size before the plan names it, and refuse any other size later** | A difference can then only be someone else's work |

## Test and cost

`test_it_goes_on_only_with_its_own_target`. It cost nothing.
