# `audit search --name` missed subjects after the 16th

**Found by** an independent model's reading of the operator's tools.

**Symptom.** The search printed nothing for a subject that the signer had signed, if it was the 17th or later, or the text lay beyond 256 bytes.

**Cause.** A record holds only that much, and the search took it for the whole list.

**Fix.** A record whose list is incomplete is printed as a possible match, with a note. That covers existing logs too.

**Rejected.** Recording every name: a requester could make each signer write 8 MiB for a statement, and earlier releases read lines of 4 MiB at most.

**Cost.** A search can print records that do not have the name.

**Test.** `name_search_includes_the_records_whose_names_are_incomplete`.
