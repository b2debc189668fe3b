# A drill passes, as its command loses its brackets

**Found by** a model tester of stress and odd input. **State:** fixed.

## How it showed

`drill g -- sh -c '[ ! -s FILE ]'` ran `! -s FILE`, which always succeeds. With a command substitution inside, the shell ran the volume's bytes. `group set '[ab]'` changed `ab`.

## Cause

CLI11 2.1 reads a word in brackets as a list, for every option that takes several words.

## Options

| Option | |
| --- | --- |
| `allow_extra_args(false)` | It is the library's only switch for that syntax, and a positional then takes one word |
| Cut the words after `--` off before parsing | Mends `drill` and `bisect`, and leaves lists of groups and of volumes as they were |
| **Put a NUL behind each closing bracket, and take it off in one transform on every option** | No argument can hold a NUL, and a new option cannot forget it |

The same transform refuses an empty value wherever the option could have been left out. `--at ''` used to mean now, and `--from-store ''` the cluster. `--at=` took the next word for its value.

## Tests

`tests/system/test_typing.py`. It also passes on the other words that CLI11 gives a meaning: `%%`, `++`, `{}` and a second `--`.

## Cost

A script that passed an empty value for "the default" now exits with 2.
