# A pack with a fold could not be rebuilt from the journals

Found by a model tester in the first check of 0.2.0.

## How it showed

A fresh pack was lost, and the journals had all its writes. With one small gzip file among them the rebuild gave up, and a pinned bookmark was lost.

## Cause

A fold's text lies in the pack's content, and no write covers it. The rebuild took that hole for a write that the journals lack.

## Options

Our own points do not need the text, since the rebuilt pieces are literals. Later packs may copy from it.

| Option | |
| --- | --- |
| Unfold again | The result depends on the batch, on the work that a volume had left, and on the predictors' state, none of which is stored. A wrong guess would show only in other packs' checksums |
| Zeros, and nothing else | A later pack would read wrongly, and only `check --read-data` would find that |
| **Zeros, and rebuild the packs that copy from them too** | Those are younger, so the journals usually have them as well |

The rebuild proves that it has every piece that a point or a pin names. It then opens each frame that may copy from a hole, and looks at its steps. Any pack that does, or that cannot be read and might, is
condemned and rebuilt first, and so on. If one of them cannot be, nothing is stored.

## Test and cost

`Rebuild.APackWithFoldsIsStoredAgainAndSoIsWhatCopiesFromTheirText`. Rebuilt packs hold the compressed bytes as they came, so they are larger. A rebuild walks the timelines once for each pack with holes, and keeps the packs in memory until it knows that it can make them all.
At first it stopped at 32 packs, which small commits soon exceed (`Rebuild.ManyPacksMayCopyFromTheTextOfALostOne`). It then went on past those for half an hour.

It also gave up once it held 512 MiB. Now it then stores the packs that are ready. Each is ready only after all that copy from its holes, so they serve every point even if the rest cannot be made.
Two unreadable packs may each be taken to lean on the other, and then nothing is stored early. That test now runs with room for a quarter of its packs.

The limit of half an hour is gone too. It gave up points for good so that garbage would be freed sooner, and `gc` does not wait for a check anyway. A rebuild ends without it: each pack is planned once, and only while the journals still have its writes.
`Rebuild.TakesAsLongAsThosePacksNeed` has a store that takes 5 s for each request.
