# A restore by root left files that the gateway could not use

**Found by** an independent model's check of the operator's tools.

**How it showed.** Root restored into the service user's empty `data_dir`. The command succeeded, and the gateway exited with "Permission denied".

**Cause.** The files belonged to the caller, and the manual named no user.

**Fix.** Root cannot restore into another user's directory, and the manual names the user. Changing the owner instead would have root work on paths
that the other user controls.

**Test.** `root_cannot_restore_into_the_directory_of_another_user`, for the rule alone: a second user needs privileges.
