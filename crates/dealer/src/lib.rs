//! A trusted dealer for development and tests. Whoever knows the seed knows every secret key.
//!
//! Only `frostproof dev`, the lab and tests use this crate. No role and no checker may depend on
//! it, except in test fixtures. It depends on `protocol` and `provision`.

use anyhow::{Context, Result, ensure};
use curve25519_dalek::{EdwardsPoint, Scalar};
use frostproof_protocol::{
    CoordinatorEntry, Format, GatewayEntry, GroupEntry, Hash, Identifier, MANIFEST_VERSION,
    MAX_MEMBER_COUNT, Manifest, ManifestDocument, MemberEntry, Name, PayloadLimit, Point,
    PublicKey, RequesterEntry, SignerEntry, SigningKey, get_public_key,
};
use frostproof_provision::{SecretShare, list_groups_by_signer, map_in_parallel, sign_enrollment};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::index};
use zeroize::Zeroizing;

const MIN_GROUPS_PER_THREAD: usize = 64;
const MIN_SIGNERS_PER_THREAD: usize = 256;

/// The default is one 10-of-15 group, 15 signers, 2 coordinators and 3 gateways.
#[derive(Clone, Debug)]
pub struct DealerOptions {
    pub group_count: usize,
    pub signer_count: usize,
    pub coordinator_count: usize,
    pub gateway_count: usize,
    pub threshold: u8,
    pub member_count: usize,
    /// If not zero, `signer-0` is in that many groups, the first ones, and in no other unless every
    /// signer is in every group.
    pub hub_group_count: usize,
    pub seed: u64,
    pub formats: Vec<Format>,
    pub max_payload_bytes: PayloadLimit,
    pub addresses: Addresses,
}

impl Default for DealerOptions {
    fn default() -> Self {
        Self {
            group_count: 1,
            signer_count: 15,
            coordinator_count: 2,
            gateway_count: 3,
            threshold: 10,
            member_count: 15,
            hub_group_count: 0,
            seed: 0,
            formats: vec![Format::Dsse, Format::Sshsig],
            max_payload_bytes: PayloadLimit::MAX,
            addresses: Addresses::default(),
        }
    }
}

/// `host:port` by node index. A node beyond a list gets a host name in the reserved domain `invalid`.
#[derive(Clone, Debug, Default)]
pub struct Addresses {
    pub gateways: Vec<String>,
    pub gateway_replication: Vec<String>,
    pub coordinators: Vec<String>,
}

/// Each list is in the order of the document's list for that role.
pub struct Deployment {
    /// Fully enrolled. In each group, member index order is signer index order.
    pub document: ManifestDocument,
    /// Each is also a requester of every group.
    pub gateway_keys: Vec<SigningKey>,
    pub coordinator_keys: Vec<SigningKey>,
    pub signer_keys: Vec<SigningKey>,
    /// The key of `client-0`, a requester of every group, for client-signed authorizations.
    pub client_key: SigningKey,
    /// Signs editions of the manifest.
    pub registry_key: SigningKey,
    /// By signer index, then in group order.
    pub shares: Vec<Vec<SecretShare>>,
}

impl Deployment {
    /// The result depends only on `options`. A node's key depends only on the seed and its name,
    /// and a group does not depend on `group_count`, so a larger count yields a valid next edition.
    pub fn generate(options: &DealerOptions) -> Result<Self> {
        check_options(options)?;
        let derive_keys = |role: &str, count: usize| {
            map_in_parallel(&Vec::from_iter(0..count), MIN_SIGNERS_PER_THREAD, |index| {
                SigningKey::from_bytes(&derive_seed(options.seed, role, *index))
            })
        };
        let gateway_keys = derive_keys("gateway", options.gateway_count);
        let coordinator_keys = derive_keys("coordinator", options.coordinator_count);
        let signer_keys = derive_keys("signer", options.signer_count);
        let client_key = SigningKey::from_bytes(&derive_seed(options.seed, "client", 0));

        let addresses = &options.addresses;
        let gateways = create_entries("gateway", &gateway_keys, |index, name, key| GatewayEntry {
            address: get_address(&addresses.gateways, index, &name, 7100),
            replication_address: get_address(&addresses.gateway_replication, index, &name, 7200),
            name,
            key,
        });
        let coordinators = create_entries("coordinator", &coordinator_keys, |index, name, key| {
            CoordinatorEntry {
                address: get_address(&addresses.coordinators, index, &name, 7300),
                name,
                key,
                retired: false,
            }
        });
        let signers = create_entries("signer", &signer_keys, |index, name, key| {
            SignerEntry {
                name,
                organization: format!("organization-{index}"),
                key,
                enrollment: None,
                retired: false,
            }
            .into()
        });
        let requesters = gateways
            .iter()
            .map(|gateway| (gateway.name.clone(), gateway.key))
            .chain([(create_name("client", 0), get_public_key(&client_key))])
            .map(|(name, key)| {
                RequesterEntry {
                    name,
                    key,
                    retired: false,
                    former_gateway: None,
                }
                .into()
            })
            .collect();
        let mut document = ManifestDocument {
            version: MANIFEST_VERSION,
            deployment_id: create_name("development", options.seed),
            serial: 1,
            gateways,
            coordinators,
            requesters,
            signers,
            groups: Vec::new(),
        };

        let group_indexes = Vec::from_iter(0..options.group_count);
        let mut shares = vec![Vec::new(); options.signer_count];
        for (group, group_shares) in
            map_in_parallel(&group_indexes, MIN_GROUPS_PER_THREAD, |index| {
                deal_group(options, &document, *index)
            })
        {
            document.groups.push(group.into());
            for (signer_index, share) in group_shares {
                shares[signer_index].push(share);
            }
        }
        enroll_signers(&mut document, &signer_keys)?;
        Ok(Self {
            document,
            gateway_keys,
            coordinator_keys,
            signer_keys,
            client_key,
            registry_key: SigningKey::from_bytes(&derive_seed(options.seed, "registry", 0)),
            shares,
        })
    }

    /// Indexes a copy of `document`.
    ///
    /// # Panics
    /// If the caller has made `document` invalid.
    pub fn to_manifest(&self) -> Manifest {
        Manifest::new(self.document.clone()).expect("the dealer's document is valid")
    }
}

fn check_options(options: &DealerOptions) -> Result<()> {
    let member_count = options.member_count;
    ensure!(
        (3..=MAX_MEMBER_COUNT).contains(&member_count),
        "member_count: is {member_count}, expected 3 to {MAX_MEMBER_COUNT}"
    );
    ensure!(
        options.signer_count >= member_count,
        "signer_count: is {}, but each group has {member_count} members",
        options.signer_count
    );
    ensure!(
        options.hub_group_count <= options.group_count,
        "hub_group_count: is {}, but group_count is {}",
        options.hub_group_count,
        options.group_count
    );
    ensure!(options.threshold > 0, "threshold: is 0");
    ensure!(options.gateway_count > 0, "gateway_count: is 0");
    Ok(())
}

fn derive_seed(seed: u64, kind: &str, index: usize) -> [u8; 32] {
    Hash::digest(format!("frostproof/v1/dealer/{seed}/{kind}-{index}").as_bytes()).0
}

fn create_name(kind: &str, index: impl std::fmt::Display) -> Name {
    let name = format!("{kind}-{index}");
    name.parse().expect("a word and a number form a name")
}

fn create_entries<T>(
    role: &str,
    keys: &[SigningKey],
    create_entry: impl Fn(usize, Name, PublicKey) -> T,
) -> Vec<T> {
    keys.iter()
        .enumerate()
        .map(|(index, key)| create_entry(index, create_name(role, index), get_public_key(key)))
        .collect()
}

fn get_address(addresses: &[String], index: usize, name: &Name, default_port: u16) -> String {
    let address = addresses.get(index).cloned();
    address.unwrap_or_else(|| format!("{name}.invalid:{default_port}"))
}

/// Returns sorted signer indexes, drawn uniformly apart from the hub.
fn draw_members(options: &DealerOptions, group_index: usize, rng: &mut StdRng) -> Vec<usize> {
    let (signer_count, member_count) = (options.signer_count, options.member_count);
    let mut indexes = if options.hub_group_count == 0 || signer_count == member_count {
        index::sample(rng, signer_count, member_count).into_vec()
    } else {
        let hub_index = (group_index < options.hub_group_count).then_some(0);
        let other_count = member_count - usize::from(hub_index.is_some());
        let others = index::sample(rng, signer_count - 1, other_count);
        others
            .iter()
            .map(|index| index + 1)
            .chain(hub_index)
            .collect()
    };
    indexes.sort_unstable();
    indexes
}

/// Returns the group, and each share with its signer's index.
fn deal_group(
    options: &DealerOptions,
    document: &ManifestDocument,
    group_index: usize,
) -> (GroupEntry, Vec<(usize, SecretShare)>) {
    let mut rng = StdRng::from_seed(derive_seed(options.seed, "group", group_index));
    let signer_indexes = draw_members(options, group_index, &mut rng);
    let mut draw_scalars = |count: usize| -> Vec<Scalar> {
        let draw_scalar = |_| Scalar::from_bytes_mod_order_wide(&rng.random());
        (0..count).map(draw_scalar).collect()
    };
    let coefficients = draw_scalars(options.threshold.into());
    // Full-size identifiers, so that no test or benchmark depends on their being 1 to n.
    let mut identifiers = draw_scalars(options.member_count);
    identifiers.sort_by_key(|identifier| Identifier(identifier.to_bytes()).get_sort_key());

    let evaluate_polynomial = |argument: &Scalar| {
        let descending = coefficients.iter().rev();
        descending.fold(Scalar::ZERO, |sum, coefficient| {
            sum * argument + coefficient
        })
    };
    let secrets: Vec<_> = identifiers.iter().map(evaluate_polynomial).collect();
    let points: Vec<_> = secrets.iter().map(EdwardsPoint::mul_base).collect();
    let verifying_shares = EdwardsPoint::compress_batch_alloc(&points);
    let group_key = PublicKey(EdwardsPoint::mul_base(&coefficients[0]).compress().0);

    let (members, shares) = signer_indexes
        .into_iter()
        .enumerate()
        .map(|(member_index, signer_index)| {
            let identifier = Identifier(identifiers[member_index].to_bytes());
            let member = MemberEntry {
                signer: document.signers[signer_index].name.clone(),
                identifier,
                verifying_share: Point(verifying_shares[member_index].0),
            };
            let share = SecretShare {
                group_key,
                identifier,
                secret: Zeroizing::new(secrets[member_index].to_bytes()),
            };
            (member, (signer_index, share))
        })
        .unzip();
    let requesters = document.requesters.iter();
    let group = GroupEntry {
        id: create_name("group", group_index),
        threshold: options.threshold,
        group_key,
        formats: options.formats.clone(),
        max_payload_bytes: options.max_payload_bytes,
        requesters: requesters.map(|entry| entry.name.clone()).collect(),
        members,
        retired: false,
    };
    (group, shares)
}

fn enroll_signers(document: &mut ManifestDocument, signer_keys: &[SigningKey]) -> Result<()> {
    let manifest = Manifest::new(document.clone()).context("dealer options")?;
    let signers = document.signers.iter_mut().zip(signer_keys);
    for ((signer, key), groups) in signers.zip(list_groups_by_signer(&manifest)) {
        signer.enrollment = Some(sign_enrollment(signer, &groups, key));
    }
    Ok(())
}
