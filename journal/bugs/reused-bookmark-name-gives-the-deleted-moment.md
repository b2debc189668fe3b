# A reused bookmark name gave the deleted moment

Found by model testers of the operator's tools and of the core.

The store went down while a catalogue with a bookmark was committed in etcd. The bookmark was deleted and made again. When the store returned, the stuck catalogue landed, and the name restored the deleted moment from the store, with exit code 0.

The store may show either of two catalogues: the committed one, or the one before. A leader that had published looked only at the one before, and a new leader only at the committed one.

Now both count. A new leader cannot read the one before while the store is down, so each record names the bookmarks that its commit dropped. Refusing every new bookmark until the store answers would have been
simpler, but bookmarks must work in an outage. The test also moved into the transaction that adds the name, so a deletion cannot come between.

`Bookmarks.ANameIsNotFreeWhileEitherCatalogueThatTheStoreMayShowHasIt` tries both catalogues, with and without a failover. It costs one field in etcd, which is nearly always empty, and one more read for each bookmark.
