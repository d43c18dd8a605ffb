# An approval applied a policy that was never loaded

**Found by** an independent check.

**Symptom.** An operator saved a change of `[policy]` and sent no SIGHUP. After `manifest approve` for another group, the signer signed a name that the policy in force forbade.

**Cause.** A change of the approvals and SIGHUP shared one function, which read the configuration file.

**Fix.** The policy is a parameter of that function, and only SIGHUP passes one from the file. A change of the approvals still reads the `manifest` file, since `manifest enroll` replaces both.

**Cost.** None.

**Test.** `change_of_the_approvals_keeps_the_policy_in_force`.
