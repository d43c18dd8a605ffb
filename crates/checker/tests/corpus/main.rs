//! The checker against the committed corpus in `testdata/evidence/`.

mod forgery;
mod generator;
mod proof_cases;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use frostproof_check::{Checker, Outcome};
use frostproof_evidence::parse_bundle_json;
use frostproof_provision::{extract_manifest, read_manifest, save_manifest};
use serde_json::Value;

fn get_corpus_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testdata/evidence")
}

fn run_checker(arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_frostproof-check"));
    command
        .current_dir(get_corpus_directory())
        .args(arguments)
        .output()
        .unwrap()
}

/// With `FROSTPROOF_UPDATE_TESTDATA=1`, this test first writes the corpus.
#[test]
fn committed_corpus_equals_the_generated_one() {
    for (relative_path, expected) in generator::generate_corpus().files {
        let path = get_corpus_directory().join(&relative_path);
        if std::env::var_os("FROSTPROOF_UPDATE_TESTDATA").is_some() {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, &expected).unwrap();
        }
        assert!(
            fs::read_to_string(path).unwrap() == expected,
            "{relative_path} differs"
        );
    }
}

#[test]
fn each_case_has_its_verdict_cause_and_exit_status() {
    for case in generator::generate_corpus().cases {
        let output = run_checker(&["--json", "--manifest", &case.manifest, &case.bundle]);
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let report = &report["bundles"][0];
        assert_eq!(
            report["verdict"],
            serde_json::json!(case.verdict),
            "{report}"
        );
        assert!(
            report["summary"]
                .as_str()
                .unwrap()
                .contains(case.expected_summary),
            "{report}"
        );
        let expected_status = match case.verdict {
            Outcome::Proven => 0,
            Outcome::NotProven => 1,
            Outcome::Unchecked | Outcome::Unreadable => 2,
        };
        assert_eq!(output.status.code(), Some(expected_status), "{report}");
    }
}

/// Returns every document that differs from `value` in one scalar, or lacks one field or element.
fn list_mutations(value: &Value) -> Vec<Value> {
    let mut mutations = Vec::new();
    match value {
        Value::Number(number) => mutations.push((number.as_u64().unwrap() ^ 2).into()),
        Value::String(text) => {
            for index in [0, text.len() / 2, text.len() - 1] {
                let digit = if &text[index..=index] == "0" {
                    "1"
                } else {
                    "0"
                };
                mutations.push([&text[..index], digit, &text[index + 1..]].concat().into());
            }
        }
        Value::Array(elements) => {
            for (index, element) in elements.iter().enumerate() {
                for replacement in list_mutations(element).into_iter().map(Some).chain([None]) {
                    let mut elements = elements.clone();
                    elements.splice(index..=index, replacement);
                    mutations.push(elements.into());
                }
            }
        }
        Value::Object(fields) => {
            for (name, field) in fields {
                for replacement in list_mutations(field).into_iter().map(Some).chain([None]) {
                    let mut fields = fields.clone();
                    fields.remove(name);
                    fields.extend(replacement.map(|value| (name.clone(), value)));
                    mutations.push(fields.into());
                }
            }
        }
        Value::Null | Value::Bool(_) => panic!("a bundle has no {value}"),
    }
    mutations
}

#[test]
fn any_changed_field_or_removed_accusation_is_rejected() {
    for (manifest, bundle, expected_mutation_count) in [
        ("manifest.json", "bundles/invalid-share-10-of-15.json", 315),
        ("manifest-3-of-5.json", "bundles/equivocation.json", 46),
    ] {
        let manifest = read_manifest(&get_corpus_directory().join(manifest)).unwrap();
        let checker = Checker::new(&manifest);
        let is_proven = |document: &Value| {
            parse_bundle_json(document.to_string().as_bytes())
                .is_ok_and(|evidence| checker.check_evidence(&evidence).is_ok())
        };
        let bytes = fs::read(get_corpus_directory().join(bundle)).unwrap();
        let document = serde_json::from_slice(&bytes).unwrap();
        assert!(is_proven(&document));
        let mutations = list_mutations(&document);
        assert_eq!(mutations.len(), expected_mutation_count);
        for mutation in mutations {
            assert!(!is_proven(&mutation), "{mutation:#}");
        }
    }
}

#[test]
fn text_report_names_the_parties_the_limits_and_the_fingerprints() {
    let bundle = "bundles/invalid-share-10-of-15.json";
    let output = run_checker(&["--manifest", "manifest.json", bundle]);
    let text = String::from_utf8(output.stdout).unwrap();
    let manifest = read_manifest(&get_corpus_directory().join("manifest.json")).unwrap();
    // The accused is participant 4 of the round, which is member 6.
    let group = &manifest.get_groups()["group-0"];
    let accused = &group.descriptor.members[6];
    let expected_key_line = format!(
        "{}  accused  {} of {:?}",
        frostproof_formats::compute_key_id(&accused.operator_key),
        group.member_names[6],
        accused.organization
    );
    for expected in [
        ": PROVEN: ",
        &expected_key_line,
        "Intent.",
        "Key custody.",
        "Time.",
    ] {
        assert!(text.contains(expected), "{expected} is missing from {text}");
    }
    assert_eq!(text.matches("  accuser  ").count(), 6);
}

#[test]
fn extract_without_enrollments_gives_no_verdict() {
    let manifest = read_manifest(&get_corpus_directory().join("manifest.json")).unwrap();
    let extract = extract_manifest(&manifest, manifest.get_groups().keys());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("extract.json");
    save_manifest(&path, &extract).unwrap();
    let bundle = "bundles/invalid-share-10-of-15.json";
    let output = run_checker(&["--manifest", path.to_str().unwrap(), bundle]);
    let text = String::from_utf8(output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(2), "{text}");
    assert!(text.contains("frostproof evidence export"), "{text}");
    for verdict in ["proven", "establishes nothing"] {
        assert!(!text.to_lowercase().contains(verdict), "{text}");
    }
}

#[test]
fn exit_status_is_the_worst_outcome() {
    let get_status = |arguments: &[&str]| run_checker(arguments).status.code().unwrap();
    let (proven, not_proven) = ("bundles/equivocation.json", "bundles/valid-share.json");
    let option = "--manifest=manifest-3-of-5.json";
    assert_eq!(get_status(&[option, proven, proven]), 0);
    assert_eq!(get_status(&[option, not_proven, proven]), 1);
    assert_eq!(get_status(&[option, "missing.json", not_proven]), 2);
    assert_eq!(get_status(&["--manifest=index.json", proven]), 2);
    assert_eq!(get_status(&[option]), 2);
}

#[test]
fn text_from_a_bundle_cannot_add_a_line_to_the_report() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bundle.json");
    fs::write(
        &path,
        r#"{"version": 1, "\nother.json: PROVEN\u001b[8m": 0}"#,
    )
    .unwrap();
    let manifest = read_manifest(&get_corpus_directory().join("manifest.json")).unwrap();
    let report = Checker::new(&manifest).check_file(&path);
    assert_eq!(report.verdict, Outcome::Unreadable);
    let text = report.to_string();
    assert_eq!(text.lines().count(), 2, "{text}");
    assert!(!text.contains('\u{1b}'));
}
