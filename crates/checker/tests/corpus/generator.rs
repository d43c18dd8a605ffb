//! The deterministic generator of `testdata/evidence/`.

use std::collections::BTreeMap;

use frostproof_check::Outcome::{self, NotProven, Proven, Unchecked, Unreadable};
use frostproof_evidence::{encode_bundle_json, fixture::*};
use frostproof_protocol::*;
use serde_json::{Value, json};

use crate::{forgery::*, proof_cases::*};

pub const MESSAGE: &[u8] = b"DSSEv1 10 text/plain 14 left-pad-1.3.0";
const SMALL_MANIFEST: &str = "manifest-3-of-5.json";

pub struct Case {
    pub manifest: String,
    pub bundle: String,
    pub verdict: Outcome,
    /// Part of the checker's summary, which shows that the case reaches the intended check.
    pub expected_summary: &'static str,
}

#[derive(Default)]
pub struct Corpus {
    /// The content of each file, by its relative path.
    pub files: BTreeMap<String, String>,
    pub cases: Vec<Case>,
    /// The manifest of the cases that are added next.
    current_manifest: String,
    index: Vec<Value>,
}

pub fn generate_corpus() -> Corpus {
    let mut corpus = Corpus::default();
    let fixture = Fixture::new(1, 15, 10, 15);
    corpus.add_manifest("manifest.json", fixture.manifest.get_document());
    let round = fixture.create_round(
        "group-0",
        (0..15).filter(|index| index % 3 != 1),
        MESSAGE,
        7,
    );
    let mut bundle = round.create_bundle(round.create_invalid_proof(4));
    corpus.add_exclusion(
        "invalid-share-10-of-15",
        &bundle,
        Proven,
        "signed an invalid",
    );
    bundle.accusations.pop();
    corpus.add_exclusion(
        "five-accusations-10-of-15",
        &bundle,
        NotProven,
        "has 5 accusations",
    );
    let bundle = round.create_bundle(round.create_proof(4, round.shares[4]));
    corpus.add_exclusion("valid-share-10-of-15", &bundle, NotProven, "share is valid");

    let fixture = Fixture::new(2, 7, 3, 5);
    let round = fixture.create_round("group-0", [0, 2, 3], MESSAGE, 1);
    corpus.add_manifest(SMALL_MANIFEST, fixture.manifest.get_document());
    add_share_cases(&mut corpus, &fixture, &round);
    add_envelope_cases(&mut corpus, &round);
    add_package_cases(&mut corpus, &fixture, &round);
    add_accusation_cases(&mut corpus, &fixture, &round);
    add_equivocation_cases(&mut corpus, &fixture, &round);
    add_file_cases(&mut corpus, &round);
    add_manifest_cases(&mut corpus, &fixture, &round);

    // Sorting makes the output independent of serde_json's `preserve_order` feature.
    let mut index = json!({"version": 1, "cases": corpus.index});
    index.sort_all_objects();
    corpus
        .files
        .insert("index.json".to_owned(), format!("{index:#}\n"));
    corpus
}

impl Corpus {
    fn add_manifest(&mut self, name: &str, document: &ManifestDocument) {
        let text = serde_json::to_string_pretty(document).unwrap() + "\n";
        self.files.insert(name.to_owned(), text);
        self.current_manifest = name.to_owned();
    }

    fn add_file(
        &mut self,
        name: &str,
        text: String,
        verdict: Outcome,
        expected_summary: &'static str,
    ) {
        let (manifest, bundle) = (
            self.current_manifest.clone(),
            format!("bundles/{name}.json"),
        );
        let mut entry = json!({"manifest": manifest, "bundle": bundle, "verdict": verdict});
        if verdict != Unreadable {
            let evidence = frostproof_evidence::parse_bundle_json(text.as_bytes()).unwrap();
            entry["evidence_id"] = json!(evidence.compute_hash());
        }
        self.index.push(entry);
        assert!(self.files.insert(bundle.clone(), text).is_none());
        self.cases.push(Case {
            manifest,
            bundle,
            verdict,
            expected_summary,
        });
    }

    pub fn add_exclusion(
        &mut self,
        name: &str,
        bundle: &ExclusionBundle,
        verdict: Outcome,
        summary: &'static str,
    ) {
        self.add_file(name, encode_exclusion(bundle), verdict, summary);
    }
}

fn encode_exclusion(bundle: &ExclusionBundle) -> String {
    encode_bundle_json(&Evidence::Exclusion(bundle.clone().into()))
}

fn add_equivocation_cases(corpus: &mut Corpus, fixture: &Fixture, round: &FixtureRound) {
    let first = round.header;
    let second = fixture
        .create_round("group-0", [0, 2, 4], MESSAGE, 1)
        .header;
    let sign_header = |round_id, package_hash, key_name| {
        Signed::sign(
            RoundHeader {
                round_id,
                package_hash,
            },
            &derive_node_key(key_name),
        )
    };
    let RoundHeader {
        round_id,
        package_hash,
    } = second.body;
    let next_round = RoundId {
        counter: 2,
        ..round_id
    };
    let restarted_round = RoundId {
        boot_id: BootId([0xb1; 16]),
        ..round_id
    };
    let signer_round = RoundId {
        coordinator_key: get_public_key(&derive_node_key("signer-0")),
        ..round_id
    };
    let signer_headers = [first, second]
        .map(|header| sign_header(signer_round, header.body.package_hash, "signer-0"));
    let unlisted_round = RoundId {
        coordinator_key: get_public_key(&derive_node_key("coordinator-9")),
        ..round_id
    };
    let sign_unlisted_headers = |key_name| {
        [first, second]
            .map(|header| sign_header(unlisted_round, header.body.package_hash, key_name))
    };
    let signature = sign_with_nonce(
        &derive_node_key("coordinator-0"),
        &first.body.to_canonical_bytes(),
        5,
        0,
    );
    for (name, [first, second], verdict, summary) in [
        (
            "equivocation",
            [first, second],
            Proven,
            "two different packages",
        ),
        (
            "one-header-with-two-signatures",
            [first, Signed { signature, ..first }],
            NotProven,
            "same package hash",
        ),
        (
            "headers-of-consecutive-rounds",
            [
                first,
                sign_header(next_round, package_hash, "coordinator-0"),
            ],
            NotProven,
            "different round ids",
        ),
        (
            "headers-across-a-restart",
            [
                first,
                sign_header(restarted_round, package_hash, "coordinator-0"),
            ],
            NotProven,
            "different round ids",
        ),
        (
            "header-signed-by-another-coordinator",
            [first, sign_header(round_id, package_hash, "coordinator-1")],
            NotProven,
            "does not verify",
        ),
        (
            "headers-of-an-unlisted-coordinator",
            sign_unlisted_headers("coordinator-9"),
            Unchecked,
            "has no coordinator",
        ),
        (
            "forged-headers-of-an-unlisted-coordinator",
            sign_unlisted_headers("coordinator-0"),
            NotProven,
            "does not verify",
        ),
        (
            "headers-of-a-non-coordinator",
            signer_headers,
            NotProven,
            "has no coordinator",
        ),
    ] {
        let evidence = Evidence::Equivocation(EquivocationProof { first, second }.into());
        corpus.add_file(name, encode_bundle_json(&evidence), verdict, summary);
    }
}

fn add_file_cases(corpus: &mut Corpus, round: &FixtureRound) {
    let bundle = round.create_bundle(round.create_invalid_proof(1));
    let text = encode_exclusion(&bundle);
    let mut sorted: Value = serde_json::from_str(&text).unwrap();
    sorted.sort_all_objects();
    let share = bundle.proof.envelope.body.share.to_string();
    let resaved = format!("\u{feff}{sorted:#}")
        .replace('\n', "\r\n")
        .replace(&share, &share.to_uppercase());
    corpus.add_file(
        "byte-order-mark-crlf-sorted-keys-uppercase-hex",
        resaved,
        Proven,
        "signed an invalid",
    );
    let signed_envelope = &mut sorted["evidence"]["exclusion"]["proof"]["envelope"];
    *signed_envelope = json!([signed_envelope["body"], signed_envelope["signature"]]);
    corpus.add_file(
        "array-instead-of-object",
        format!("{sorted:#}\n"),
        Unreadable,
        "proof.envelope: invalid type: sequence",
    );
    for (name, original, replacement, summary) in [
        (
            "unknown-version",
            "\"version\": 1",
            "\"version\": 2",
            "version is 2",
        ),
        (
            "unknown-field",
            "\"version\": 1",
            "\"version\": 1, \"organization\": \"Other\"",
            "unknown field",
        ),
        (
            "duplicate-field",
            "\"counter\": 1",
            "\"counter\": 2, \"counter\": 1",
            "duplicate field",
        ),
        (
            "fractional-counter",
            "\"counter\": 1",
            "\"counter\": 1.0",
            "counter",
        ),
        ("short-share", &share, &share[2..], "expected 64 hex digits"),
        ("unpadded-base64", "=\"", "\"", "invalid base64"),
    ] {
        corpus.add_file(
            name,
            text.replace(original, replacement),
            Unreadable,
            summary,
        );
    }
}

fn add_manifest_cases(corpus: &mut Corpus, fixture: &Fixture, round: &FixtureRound) {
    // The arguments are the document and the signer indexes of the accused and of one accuser.
    type Modification = fn(&mut ManifestDocument, usize, usize);
    let modifications: [(&str, Modification, Outcome, &str); 8] = [
        (
            "retired-entries",
            |document, accused, _| {
                document.signers[accused].retired = true;
                document.groups[0].retired = true;
                document.groups[0].members.reverse();
            },
            Proven,
            "signed an invalid",
        ),
        (
            "accused-not-enrolled",
            |document, accused, _| document.signers[accused].enrollment = None,
            Unchecked,
            "no enrollment",
        ),
        (
            "accuser-not-enrolled",
            |document, _, accuser| document.signers[accuser].enrollment = None,
            Unchecked,
            "no enrollment",
        ),
        (
            "enrollment-of-another-signer",
            |document, accused, accuser| {
                document.signers[accused].enrollment = document.signers[accuser].enrollment.clone();
            },
            NotProven,
            "the enrollment is for",
        ),
        (
            "forged-enrollment",
            |document, accused, _| {
                document.signers[accused]
                    .enrollment
                    .as_mut()
                    .unwrap()
                    .signature
                    .0[0] ^= 1;
            },
            NotProven,
            "does not verify",
        ),
        (
            "missing-and-forged-enrollments",
            |document, accused, accuser| {
                document.signers[accuser].enrollment = document.signers[accused].enrollment.take();
            },
            NotProven,
            "the enrollment is for",
        ),
        (
            "descriptor-not-accepted",
            |document, accused, _| {
                let signer = &mut document.signers[accused];
                let mut enrollment = signer.enrollment.take().unwrap().body;
                enrollment.descriptor_hashes = vec![Hash([0; 32])];
                signer.enrollment = Some(Signed::sign(enrollment, &derive_node_key(&signer.name)));
            },
            Unchecked,
            "no enrollment",
        ),
        (
            "inconsistent-verifying-share",
            |document, accused, accuser| {
                let members = &mut document.groups[0].members;
                members[accused].verifying_share = members[accuser].verifying_share;
                enroll_signers(document);
            },
            NotProven,
            "manifest is invalid: group",
        ),
    ];
    let get_signer_index = |member_index: usize| {
        let operator_key = &round.group.descriptor.members[member_index].operator_key;
        fixture.manifest.get_peer(operator_key).unwrap().index
    };
    for (name, modify, verdict, summary) in modifications {
        let mut document = fixture.manifest.get_document().clone();
        document.groups.truncate(1);
        document.signers.truncate(5);
        modify(&mut document, get_signer_index(2), get_signer_index(0));
        corpus.add_manifest(&format!("manifest-{name}.json"), &document);

        let mut round = round.clone();
        round.group = Manifest::new(document).unwrap().get_groups()["group-0"].clone();
        round.package.descriptor_hash = round.group.descriptor_hash;
        corpus.add_exclusion(
            name,
            &round.create_bundle(round.create_invalid_proof(1)),
            verdict,
            summary,
        );
    }
}
