# A signature replaced /dev/stdout

**Found by** an independent check of the signing programs.

**How it showed.** `frostproof-gpg -o` and `sign --signature` replaced a link to standard output with a regular file, and exited with 0. The former did so with a FIFO too.

**Cause.** A signature file is written by renaming a temporary file over its path.

**Fix.** The signing programs write through a path that is not a regular file, as gpg does. `sign --signature` refuses a link before it requests anything, since it must read the file back on a rerun.
A default path is still replaced and never followed, because a checkout could hold a link to any file.

**Test.** `output_path_that_is_a_link_is_not_replaced`.
