# A follower kept the refusals of a corrected edition

**Found by** two independent models' checks: of the core, and of the operator's procedures.

**Symptom.** A request was refused as `group_retired` although no node's manifest retired its group any more.

**Cause.** A follower's standby decided refusals when it loaded the mistaken edition, and proposed them when it later led.

**Fix.** A standby neither refuses nor authorizes again. A new leader checks its pending requests before its first dispatch.

**Test.** `new_leader_refuses_by_its_current_edition`.
