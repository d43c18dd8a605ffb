# The Python client refused a mounted requester key

**Found by** an independent model's check of the clients.

**Symptom.** `read_requester_key` refused a file of mode 0440 with a group of the process, which the command line accepts.

**Cause and fix.** It lacked the nodes' exception for secrets that a container platform mounts, and now has it.

**Test.** `test_only_a_mounted_key_file_may_be_readable_by_its_group`.
