# `restore --onto` asked before it warned

Found by the first group of model testers.

## How it showed

A group was in a gap, so its primary had writes that history lacked. `restore g@latest --onto` that primary asked "Go ahead?", and said only after the answer, as it
overwrote the only copy, that `latest` was old.

## Cause

The question came before the point was resolved, so that a slow answer would hold nothing open.

## Options

| Option | |
| --- | --- |
| Refuse a `latest` that is held back | Failing back, and every restore after a lost host, need just that point |
| **Resolve first, and put the moment and each warning in the question** | One function does it for `--onto` and `--fill` |

The answer may take longer than a pin lives, so the moment is checked again before the first write. `rollback` asks nothing, since it can be undone. So it refuses
a `latest` that is not the present, and names the time to give.

## Test and cost

`test_the_question_names_the_moment_and_its_warnings`. A script that lacks `--yes` now learns that only after the cluster has answered.
