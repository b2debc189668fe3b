# `restore --to` spilled unshipped writes into `/var/tmp`

Found by the first group of model testers.

## How it showed

The manual puts the scratch of `restore --to` beside the images, which may be on an encrypted disk. The unshipped writes went to `$TMPDIR`, in the clear.

## Cause and fix

Only the scratch of the packs was moved, and only once the folder had been made. The journals' tail is copied earlier, when the moment is opened. A restore of many groups had the same mistake for its list of the tail.

Making the folder first would leave it behind after a refusal. So scratch starts in the nearest folder that exists above it, which is the file system that the images will be in. Its files have no names.

## Test and cost

`test_unshipped_writes_are_spilled_beside_the_images`. Those writes now take room beside the images, and are dropped if the images need it.
