# A restore onto two names of one file cut it, and then refused

A lead from the model reviewers of 0.2.0, shown by the models that develop Varve.

## How it showed

`restore --onto a=one --onto b=other`, where both are hard links to one file. The command cut the file to the first volume's size, found the second name in use by itself, and exited with 1.
The operator had agreed to overwrite it, but a refusal should change nothing.

## Cause

Repeated targets were found by their canonical paths, which tells symbolic links apart but no hard links or bind mounts.

## The fix

The files themselves are compared as well, where `--onto` and `--fill` read their arguments. A disk and its partition were refused before any write already, since devices are opened exclusively and never resized.

## Test and cost

`test_two_names_of_one_file_are_refused_before_it_is_changed`. It costs nothing.
