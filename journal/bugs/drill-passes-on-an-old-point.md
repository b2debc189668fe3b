# A drill passed though `latest` could not be restored

Found by the first group of model testers.

## How it showed

With the newest catalogue damaged, `restore g@latest --from-store` failed, and the drill passed on an older point. With an earlier cluster's kit it passed too, and this cluster recorded that for its own group.

## Cause

The drill chose its point with code of its own, and the result was recorded by the group's name.

## Options

| Option | |
| --- | --- |
| Copy the missing checks into the drill | A third copy to drift |
| Let the node compare the group's id | A stale copy of the bucket has the same id |
| **Open the store's `latest` as every command does, and ask the cluster first what the kit must show** | The id, and the time that it has shipped until |

## Test and cost

`test_a_drill_with_a_kit_proves_that_kit_and_needs_no_cluster`. A drill now holds its moment, and fails during an added volume's first copy, as `latest` does.
