# A restore of many groups trusted an earlier run's note

Found by the first group of model testers.

## How it showed

After a run in which one group failed, `rm -rf DIR/*` left the hidden notes. The same command then gave the first run's `latest`, with exit code 0. And the images of a
bookmark that had been made again were "restored and verified" without a word to the cluster.

## Cause

A note was matched by the text of its point, and an image by its name.

## Options

| Option | |
| --- | --- |
| Keep the notes inside each group's folder | Mends the first case only, and a finished folder would hold more than images |
| Read whole images back | Applications may be running on them by then, as the manual allows |
| **A note counts only with its data, its group's id and its position** | |

Unfinished work needs its hidden folder. Whole images must be the same files, by inode and birth time, and the point is resolved again: the group, the bookmark's time and
the position must be the same, and no gap may have been found. If the moment has only expired, the images are still right. Otherwise the command refuses to replace them.
A `latest` or `-15m` that keeps an earlier time says so in the JSON too.

## Tests and cost

`test_latest_is_an_earlier_runs_only_while_its_images_are_there` and `test_whole_images_pass_only_for_the_moment_that_they_are_of`. A second run opens each whole
group's moment again. Notes have three more fields; whole images under a note of 0.2.0 are refused, and must be moved away or left out of the command.
