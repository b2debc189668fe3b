# Guarding the stored layouts

## The problem

The codec writes a struct as an array of its fields. A review found two ways in which that loses data without a word, just before several formats were to change at once.

- Two branches that each append to one struct merge cleanly in either order. So does a swap of two fields of one type. The result decodes, wrongly.
- A reader skipped fields that it did not know. A program that read a value from etcd, changed it and wrote it back erased them.

## A golden test

| Option | |
| --- | --- |
| Golden bytes of a sample of each struct | A sample that is filled by position cannot see a swap. One that is filled by name is 173 samples written by hand, and a quarter or so of the types are private to a `.cc` |
| Field names by reflection | Boost.PFR has them from 1.84, which is later than Debian 12's. It has the same trouble with private types, and costs a compile |
| **Read the source** | `scripts/layouts` takes 0.3 s and no build. It starts from every type that is decoded or loaded, so nobody keeps a list. It found 173 layouts |

It is no C++ parser: it relies on plain structs and on the formatter. It does not see a changed default, a changed meaning, or a format that is written number by number, such as a pack's columns. The fixtures of each release guard those.

Appending passes without an update of the golden file, and `--record` is run before a release. Making every append update the file would have guarded unreleased fields too, which nothing has stored. Layouts are apart by a blank line and a title, so git merges appends to two of them; a test tries that.

## Values that are known in part

| Option | |
| --- | --- |
| Keep unknown fields, and write them back | Every struct needs a member for them, and the kept fields go stale when the known ones change |
| Refuse only in `replace()` and its like | Values are written back from more than twenty places, some through a message and a snapshot. One that is missed is silent |
| **Refuse in `decode()`** | One check. A value that was never read cannot be written back |

The cost is that an older program cannot even read what a later one has written. The manual already promised no more. The error is "failed" and not "damaged", since damaged things get mended or replaced. `peek()` still skips, for three things that are never stored again: a message's header, a sealed file's padding, and a successor's wish.

We expected a stored value of some old release to have more fields than today's struct. The fixtures that we tried first, one of each release, had none.
