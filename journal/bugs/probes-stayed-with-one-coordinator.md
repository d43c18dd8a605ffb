# Probes stayed with one coordinator while their group had other traffic

**Found by** an independent model's check of progress.

**Symptom.** A suspended request was neither signed by a demoted coordinator that could sign it, nor refused at its deadline, until its group became idle.

**Cause.** A probe went to the coordinator of the group's last signature, and each signature renewed that choice.

**Fix.** That coordinator is not preferred if it had the request's latest dispatch. The probe then goes to the one that had this request longest ago.

**Test.** `probes_reach_every_coordinator_while_their_group_has_other_traffic`.
