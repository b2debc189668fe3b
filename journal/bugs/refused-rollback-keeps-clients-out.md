# A rollback that lost to another kept clients out for a minute

A model tester who played an operator found it, by starting two rollbacks together. One succeeded and the group was `protected`, but clients were refused for 60 s. The loser's undo bookmark stayed pinned.

The command released its promises if a splitter refused, but not if the leader did. Both refusals now take one path, which also unpins the bookmark. A call that got no answer releases nothing, since that rollback may have begun.
The bookmark is not deleted. A call that was repeated may be refused although its first try had begun, if another rollback has followed within seconds, and the bookmark is then the way back.

It costs nothing.

`Rollback.ThatLosesToAnotherKeepsNoClientOut` shows it, and `Rollback.DoesNotBeginIfItsTargetHasBeenThinnedAwayMeanwhile` the unpinning.
