# The history check accused an honest registry, and proved another group's history

**Found by** two independent checks of the history's procedure.

**How it showed.** An offline member's operator supplied its list afterwards, as the manual says. The check reported the statements that were signed in between as lacking from the registry's log.
An exporter that delivered another group's directory got the exit status 0.

**Cause.** The registry's log ended with the export, and the list with the present. The group's name came only from the exporter's file.

**Fix.** The export records whose lists preceded the end of its log. A statement that only other lists have is `not_compared`: the history is not proven, and nobody is accused. `history export --update` reads the log again.
The checker takes the expected `--group`, which the export's printed command and the guide pass.

Cutting a late list at the export's time needs no second step, but is unsound: whoever states that time can hide every later statement, and the members' clocks differ.

**Left.** `--group` stays optional, so that the commands of 0.4.0 keep working.

**Test.** `list_that_is_added_later_accuses_no_registry_and_counts_after_an_update`.
