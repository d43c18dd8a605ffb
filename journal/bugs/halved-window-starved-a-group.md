# A group with over 512 KiB pending got no attempt

**Found by** an independent model's check of the fixes to dispatch.

**Symptom.** Beside 60 groups that signed 500 kB at a time with the same members, a request of 510 kB waited until their load ended.

**Cause.** A group with a backlog may use only half of a link's window, and the other groups kept more than half in use.

**Fix.** A group's oldest request, if it is large, may use the whole window.

**Test.** `oldest_large_request_of_a_group_may_use_the_whole_window`.
