//! Whom an edition lets in.

use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{FormerGateway, Manifest, ManifestDocument};
use frostproof_provision::Transition;

fn build_edition(edit: impl FnOnce(&mut ManifestDocument)) -> Manifest {
    let mut document = Deployment::generate(&DealerOptions::default())
        .unwrap()
        .document;
    edit(&mut document);
    Manifest::new(document).unwrap()
}

#[test]
fn each_kind_of_reinstated_entry_must_be_named() {
    let active = build_edition(|_| ());
    let retired = build_edition(|document| {
        document.coordinators[0].retired = true;
        document.groups[0].retired = true;
        document.requesters[0].retired = true;
        document.signers[0].retired = true;
    });
    let document = active.get_document();
    let names = [
        &document.coordinators[0].name,
        &document.groups[0].id,
        &document.requesters[0].name,
        &document.signers[0].name,
    ]
    .map(Clone::clone);
    (Transition::new(&active, &retired).check_reinstatements(&[])).unwrap();
    let transition = Transition::new(&retired, &active);
    transition.check_reinstatements(&names).unwrap();
    for (index, kind) in ["coordinator", "group", "requester", "signer"]
        .iter()
        .enumerate()
    {
        let mut other_names = names.to_vec();
        let name = other_names.remove(index);
        let error = transition.check_reinstatements(&other_names).unwrap_err();
        assert!(
            error.to_string().starts_with(&format!("{kind} {name}: ")),
            "{error}"
        );
    }
}

#[test]
fn removing_the_mark_of_a_stolen_key_is_a_reinstatement() {
    let [stolen, replaced] = [FormerGateway::Stolen, FormerGateway::Replaced].map(|cause| {
        build_edition(|document| {
            document.requesters[0].retired = true;
            document.requesters[0].former_gateway = Some(cause);
        })
    });
    (Transition::new(&replaced, &stolen).check_reinstatements(&[])).unwrap();
    (Transition::new(&stolen, &replaced).check_reinstatements(&[])).unwrap_err();
}

#[test]
fn transition_names_added_nodes_and_the_groups_that_a_requester_joins() {
    let old = build_edition(|document| {
        document.coordinators.pop();
        document.groups[0].requesters.pop();
    });
    let new = build_edition(|_| ());
    let document = new.get_document();
    let (coordinator, group) = (document.coordinators.last().unwrap(), &document.groups[0]);
    let expected = format!(
        "Adds coordinator {}.\nLets requester {} into {}.\n",
        coordinator.name,
        group.requesters.last().unwrap(),
        group.id
    );
    assert_eq!(Transition::new(&old, &new).to_string(), expected);
    assert_eq!(Transition::new(&new, &new).to_string(), "");
}
