# A lost catalogue went unseen while deletions failed

Noted by the developers of 0.2.0, who wrote it into the manual as "usually 5 s".

A reader knows that a newer catalogue existed because the `-copy` of the one that it finds is gone. That deletion was batched, and given up in silence if the store refused it. So with both objects of the
newest catalogue lost, `latest` from the store was an older moment, with exit code 0.

| Option | |
| --- | --- |
| A third object for each commit | A third more PUTs, and losing all that the commit wrote is silent again |
| Always write an empty object over the old copy | The same price, but it destroys something, so any loss shows |
| Ship nothing until the deletion works | A bucket's policy would stop the applications |
| **Delete before the commit is called shipped, and empty the copy if that fails** | A deletion is free, and runs beside the read of the next label |

The list of groups had the same mistake, and uses the same function.

`Bucket.LosingBothObjectsOfTheNewestCatalogueShowsAsSoonAsItIsCalledShipped` tries it with and without deletions. Both failed before.

It costs one request for each commit, where there was one for each node in 5 s. While deletions fail it costs a PUT, and while they hang, 3 s. A first PUT of the old copy that lands after its deletion
still brings it back until the next collection; hiding a loss then takes that and both objects.

As first built, a bucket that refused both deletions and overwrites took no commit at all, which a model reviewer noticed. Shipping now goes on there, and each commit adds a third object, which marks the version before as old.
Readers ask for that mark too, which is one more GET in each round of a search. The same test tries it.

## Why this is a limit

No commit can destroy or change anything in such a bucket, so a commit only adds objects. Let the store lose the objects that it added to the catalogues. What is left is, byte for byte, the bucket of a cluster that was lost
after uploading that commit's packs and timeline, and before its catalogue. That is a lawful history, in which the older moment is the right `latest`, and it is how most lost clusters leave their bucket.
A reader of the store alone has nothing else to ask, so it must answer both alike. More objects for each commit only lengthen the list of those that must be lost.

While the cluster lives, etcd has the catalogue, and the next commit, check or collection stores it again. After that the store has destroyed what no node has, which takes a second bucket.

## A second model's reading

The limit is accepted. Where nothing can be changed or deleted, a commit is only additions, and a store that loses them leaves a lawful bucket. No design could tell the two apart from the store alone, or bring the commit back.
