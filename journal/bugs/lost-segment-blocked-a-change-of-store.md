# A lost segment kept a change of store from ending

**Found by** an independent check of unreleased code, by reading.

**Problem.** With a segment that no store or peer had, no gateway ever logged that it no longer needs the previous store. Once that store is deleted, the loss cannot be proven, so listings get 503.

**Cause.** A gateway kept its previous stores while any file was noted as damaged, since a store that lacks an object may only be unmounted.

**Fix.** A damaged segment no longer counts once no peer has it, and each previous store lists some prefix and has the object below none.

**Still so.** An empty previous store proves nothing, and a damaged object may have readable blocks. In both cases the gateway keeps the store and logs why, until a repair or the operator's decision.
Copying the damaged object was rejected: that write could replace an object that another gateway has just repaired.

**Cost.** While a lost segment keeps a store, a listing and a few `HEAD` calls a minute.

**Test.** `previous_store_is_left_once_it_proves_the_absence_of_a_lost_segment`.
