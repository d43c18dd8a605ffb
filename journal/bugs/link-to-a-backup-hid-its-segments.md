# A symbolic link to a backup hid its segments

**Problem.** An independent check named a backup through a link in another directory. The restore failed, and the repair called an intact segment lost.

**Cause.** `BackupFile::open` looked for `segments/` beside the path as given.

**Fix.** It looks beside the link's target. If there is none, it looks beside the link, which worked before. This costs nothing.

**Test.** `backup_in_a_directory_survives_damage_to_its_state_and_is_found_through_a_link`.
