# `verify` and `sign` dropped an option silently

**Found by** an independent model's check of the clients. The second row came from a review of the two commands' other options.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `verify --namespace production` succeeded for a file that was signed only in `staging`, if an envelope lay beside it. | The command took the first signature file that existed, and only `sshsig` reads the namespace. | The option implies `--format sshsig`. With another format it is bad usage. | `namespace_is_verified_only_by_an_ssh_signature` |
| `sign --requester-key` with `--public-key` read the key and signed no authorization. | Clap waives the required `--manifest`, because that conflicts with `--public-key`. | The combination is bad usage. | `requester_key_is_not_ignored_beside_a_public_key` |

**Left as it is.** `verify --public-key` does not use `--group`, as its help says.

**Cost.** A script that passes `--namespace` for a signature of another format now fails.
