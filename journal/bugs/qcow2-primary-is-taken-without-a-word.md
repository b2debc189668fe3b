# A qcow2 primary was taken without a word

**Found by** a model tester. **State:** fixed.

## How it showed

`protect` served a qcow2 file's own bytes, at its present length. A guest's first write to a new cluster of it failed.

## Cause

Nothing looked for that format's signature.

## Options

| Option | Verdict |
| --- | --- |
| Refuse every primary that begins with the signature | No. An application may write a qcow2 image to its volume, and the next start would take its disk away. A device that holds one has all the room that the image will get |
| Serve the disk inside the image | No. Every guarantee about a primary rests on its bytes being the volume's |
| Refuse a regular file that the state directory has never served, unless `--from` or `--supersede` speaks of it | Chosen. A restored image of such a volume comes with a `--from` |

The refusal names the conversion. A file whose first bytes cannot be read passes, since a bad sector keeps no volume from starting.

## Test

`test_a_qcow2_file_is_refused_but_an_application_may_write_one_to_its_volume`, and `tests/known_issues/fixed/qcow2-primary-is-taken-without-a-word.py`.
