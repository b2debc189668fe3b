# An operator could delete bookmarks

Found by a first group of model testers and reviewers of 0.2.0.

An operator deleted an administrator's bookmark and made it again, so that its name restored other bytes. The manual gives deleting to administrators, but the call admitted operators. It now admits administrators only.

Letting operators delete their own bookmarks would need an owner in each, and is not what the manual says. No other part of the product makes the call: a frozen bookmark is named only once it has succeeded, and scheduled
ones expire inside the leader. Unpinning was already refused.

`Bookmarks.OnlyAnAdministratorDeletesOne` shows it. A script that deletes bookmarks with an operator's config needs an administrator's.
