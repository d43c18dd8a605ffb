# What a verified backup means

**Problem.** A run printed "Wrote and verified" after reading a sample of the shared segments, and [one flipped bit](../bugs/one-bit-voided-a-backup-file.md) could void a whole file. The rule is that a verified backup restores, and that damage costs only what it hit.

## What a run reads

| option | result |
| --- | --- |
| A random sample of 128, as before | With 10,000 segments, a run misses a damaged one 99 times in 100, and says "verified". |
| A cursor that covers all segments in a day | Not built. The runs in between would still call a damaged backup verified. |
| Each file's modification time as that of its last check | Not built, for the same reason. Tools that mirror the directory would also copy everything again. |
| Everything, with `--verify-sample` for frequent runs | Chosen. A run with the option does not say "verified" of the whole. |

The earlier backups are read after the new file has its name, so their damage never costs the new one.

## The file

| part | substitute |
| --- | --- |
| A segment's data | None: its requests keep their ids, from the index file |
| An index file | The data file |
| A frame's kind or length | The table at the end |
| The table | The frames' headers |
| The state | A compressed copy before the table |

Parity blocks over the whole file would also repair a segment's data, and would not grow with the state. They were not built: they are a second format with its own recovery code, and the copy needs two calls of a library.

Index files come first, so that a truncated file still has all ids. Release 0.4.0 expects data files right after the stream, and must be able to restore what is written before the raise. So the order is reversed until then. One reader serves both orders and the files of 0.4.0, since each frame names its kind.
