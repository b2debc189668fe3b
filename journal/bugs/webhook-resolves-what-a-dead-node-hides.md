# The webhook calls resolved what a dead node hides

**Found by** a model reader, at `6f33089e`. **State:** open.

`disk-failed` is raised for a node, its groups move away, and it is switched off. A silent node has no symptoms, and is not among the report's `unanswered`. So the receiver gets `node-down` together with "Resolved: The journal's disk has failed". `mistake-caught` goes the same way, and so does `splitter-silent` for a group whose leader answers without its splitters.

## The fix that is left

In `sees_all_of()`, an entry is unseen if one of its subjects is a node that has not answered, or one of its groups lacks its splitters.
