use frostproof_dealer::{DealerOptions, Deployment};
use frostproof_protocol::{Format, Manifest, ManifestDocument};
use frostproof_provision::approvals::{Approvals, Review, Terms};

type Change = fn(&mut ManifestDocument);

const REPLACE_GATEWAY_KEY: Change = |d| {
    d.gateways[0].key = d.groups[0].group_key;
    d.requesters[0].key = d.groups[0].group_key;
};

fn review_change(approvals: &Approvals, change: Change) -> Review {
    let mut document = Deployment::generate(&DealerOptions::default())
        .unwrap()
        .document;
    change(&mut document);
    let operator_key = document.signers[0].key;
    let manifest = Manifest::new(document).unwrap();
    approvals.review_terms(&manifest, &operator_key).remove(0)
}

fn approve_original() -> Approvals {
    let mut approvals = Approvals::default();
    approvals.apply_review(review_change(&approvals, |_| ()));
    approvals
}

fn list_names(terms: &Terms) -> Vec<&str> {
    terms
        .requesters
        .iter()
        .map(|requester| &*requester.name)
        .collect()
}

#[test]
fn narrowing_needs_no_approval_and_a_withdrawn_term_needs_a_new_one() {
    let mut approvals = approve_original();
    let narrowed = review_change(&approvals, |d| {
        d.requesters[3].retired = true;
        d.groups[0].formats.truncate(1);
    });
    assert!(narrowed.added.is_empty());
    assert_eq!(
        list_names(&narrowed.honoured),
        ["gateway-0", "gateway-1", "gateway-2"]
    );
    assert_eq!(narrowed.honoured.formats, [Format::Dsse].into());

    approvals.apply_review(narrowed);
    let widened = review_change(&approvals, |_| ());
    assert_eq!(list_names(&widened.added), ["client-0"]);
    assert_eq!(widened.added.formats, [Format::Sshsig].into());
}

/// A policy that allows only `client-0` would otherwise allow the gateway.
#[test]
fn approved_key_under_another_approved_name_is_not_honoured() {
    let review = review_change(&approve_original(), |d| {
        (d.requesters[0].key, d.requesters[3].key) = (d.requesters[3].key, d.requesters[0].key);
    });
    assert_eq!(list_names(&review.honoured), ["gateway-1", "gateway-2"]);
}

/// A policy for the group's id would otherwise not apply.
#[test]
fn approved_group_key_under_another_id_is_neither_honoured_nor_new() {
    let review = review_change(&approve_original(), |d| {
        d.groups[0].id = "other".parse().unwrap()
    });
    assert!(review.honoured.is_empty() && review.is_redefined && !review.is_new_group);
}

#[test]
fn registry_gateways_cover_new_gateway_keys_and_nothing_else() {
    let mut approvals = approve_original();
    assert_eq!(
        list_names(&review_change(&approvals, REPLACE_GATEWAY_KEY).added),
        ["gateway-0"]
    );

    let mut without_gateways =
        review_change(&approvals, |d| drop(d.groups[0].requesters.drain(..3)));
    without_gateways.add_registry_gateways();
    assert!(without_gateways.added.is_empty());

    let mut review = review_change(&approvals, |_| ());
    review.add_registry_gateways();
    approvals.apply_review(review);
    let rekeyed = review_change(&approvals, REPLACE_GATEWAY_KEY);
    assert!(rekeyed.added.is_empty());
    assert_eq!(rekeyed.honoured.requesters.len(), 4);
    let renamed = review_change(&approvals, |d| d.requesters[3].key = d.gateways[0].key);
    assert_eq!(list_names(&renamed.added), ["client-0"]);
}
