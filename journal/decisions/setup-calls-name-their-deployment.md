# Setup calls name their deployment

One operator key can serve several deployments, and a registry could [replay a member's token](../bugs/setup-token-valid-at-another-registry.md) at another.

## The credential

| option | result |
| --- | --- |
| A new token format with the deployment id | A member that upgrades before its registry is locked out, and during the gateways' upgrade each call depends on which gateway answers. |
| The same, and the old token after a 401 | Any gateway can force the downgrade, so it protects no more than sending both. |
| Accept the old token for the extract and the enrollment, which is signed anyway | An old member still could not import, and a replayed token would keep some use. |
| **The old token, and a header that binds it to the deployment** | Chosen. 0.4.0 ignores the header, and an upgraded gateway gives a bare token nothing but the deployment id. There is no negotiation. |

The binding alone was my first guess, and is not enough. A member that runs a command in one deployment's directory with another's URL sends a valid credential to the wrong registry. So an upload has its own signature, which includes the revision, since a recorded upload could otherwise replace a later one.

The gateway verifies that signature and does not store it. The stored record merges uploads and drops published groups, so the build could verify only a signature for each share. That would change a format that 0.4.0 parses strictly, and is not done. A compromised gateway can therefore still show the build other shares. No member can enroll in that group, but its public key is served.

## Where the id comes from

A gateway that supplies the id can name another deployment. Requiring `--deployment` closes that, but breaks every documented `keys import --online`, also for the members whose key serves one registry. So the order is the option, the member's extract, and only then the gateways, whose answer is printed. The guide sets the variable. `manifest enroll` fails if the extract names another deployment than its calls did.

What remains needs every member of a group to make its first import at a lying registry without the option. Even then the key is one that those members have generated.

## The other signed objects

| object | how it names its deployment |
| --- | --- |
| `Enrollment`, `Authorization`, `Accusation`, `PolicyDecline`, `DeclineStatus`, `HistoryPage` | By descriptor hashes. A descriptor has `deployment_id`. |
| `RoundHeader`, `ShareEnvelope` | By the hash of the package, which has the descriptor hash. |
| `EditionHeader`, `Checkpoint`, `JobAuthorization` | By a field. |
| `ManifestPart` | By the hash of the manifest's header. |
| `PossessionProof` | By the hash of an ID token, whose audience has the id. |
| The TLS handshake of a link | It does not, but covers the session with one peer key, so it cannot be replayed. |
| API tokens | Random, and only one deployment stores each hash. |
| A group's signature | It does not, by design: stock verifiers check it. |
