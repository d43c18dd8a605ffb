//! Groups whose members verify a CI job's identity themselves.

use std::{collections::BTreeSet, fs};

use anyhow::Result;
use frostproof::cluster::Node;
use frostproof_check::{Checker, Outcome};
use frostproof_client::{Client, ClientOptions, Error, JobIdentity};
use frostproof_lab::{
    directory::{NodeSettings, Topology},
    forging_gateway::{Forgery, create_forged_statement, derive_forging_key},
    harness::{StartOptions, WAIT_TIMEOUT, wait_until},
    node::build_node_command,
    stats::Scraper,
};
use frostproof_oidc::{
    JobProof,
    fixture::{Issuer, IssuerServer, KeyService},
};
use frostproof_protocol::{
    Canonical, Manifest, Name, PublisherRule, RequesterEntry, format_audience, get_public_key,
};
use frostproof_provision::{approvals::Approvals, load_signing_key, read_manifest};
use frostproof_signer::audit::{AUDIT_DIRECTORY, Event, StatementSummary, read_log};
use serde_json::{Value, json};

use crate::{
    operations::registry::{list_signers, publish_edition, wait_for_serial},
    support::{PROGRAM, TestCluster, create_request},
};

/// The only group that keeps the gateways as its requesters.
const GATEWAY_GROUP: &str = "group-0";

async fn start_cluster(
    gateways: usize,
    groups: usize,
    behaviors: Value,
) -> (TestCluster, IssuerServer) {
    let topology = Topology {
        gateways,
        groups,
        ..Topology::default()
    };
    let server = IssuerServer::start();
    server.lock_state().issuer.lifetime_seconds = 3600;
    (
        TestCluster::start_with(&topology, NodeSettings::new(), behaviors).await,
        server,
    )
}

fn load_manifest(cluster: &TestCluster) -> Manifest {
    read_manifest(&cluster.cluster.manifest).unwrap()
}

/// Makes the publisher of `rule` the only requester of the other groups, with the members' approval.
async fn list_publisher(cluster: &TestCluster, rule: &PublisherRule) -> Result<()> {
    let name: Name = "left-pad-ci".parse()?;
    let key = cluster
        .client
        .add_publisher(&name, None, rule)
        .await?
        .requester_key;
    publish_edition(cluster, |document| {
        let entry = RequesterEntry {
            name: name.clone(),
            key,
            retired: false,
            former_gateway: None,
        };
        document.requesters.push(entry.into());
        for group in document
            .groups
            .iter_mut()
            .filter(|group| &*group.id != GATEWAY_GROUP)
        {
            group.requesters = vec![name.clone()];
        }
    })
    .await?;
    let manifest = load_manifest(cluster);
    for node in list_signers(cluster) {
        let (path, operator_key) = (
            Approvals::get_default_path(&node.key_file),
            load_signing_key(&node.key_file)?,
        );
        let mut reviews =
            Approvals::load(&path)?.review_terms(&manifest, &get_public_key(&operator_key));
        reviews
            .iter_mut()
            .for_each(|review| review.add_rules(&[(key, rule.clone())].into()));
        Approvals::update_file(&path, reviews)?;
    }
    // A signer reads its approvals with each edition, so this one shows that it has them.
    publish_edition(cluster, |_| {}).await?;
    wait_for_serial(cluster, manifest.get_document().serial + 1).await
}

/// Each has a new key.
fn start_job(cluster: &TestCluster, server: &IssuerServer) -> Client {
    let [(_, url), (_, token)] = server.list_github_variables();
    let mut options = ClientOptions::new(&cluster.cluster.gateway_urls, None);
    options.job_identity = Some(
        JobIdentity::new(
            &load_manifest(cluster).get_document().deployment_id,
            &url,
            &token,
        )
        .unwrap(),
    );
    options.lookup_timeout = WAIT_TIMEOUT;
    Client::new(options).unwrap()
}

fn list_signed_records(node: &Node) -> Vec<StatementSummary> {
    let mut records = Vec::new();
    read_log(&node.data_dir.join(AUDIT_DIRECTORY), |entry| {
        if let Event::Signed { statement } = entry.record.event {
            records.push(statement);
        }
    })
    .unwrap();
    records
}

async fn count_declines(cluster: &TestCluster, reason: &str) -> f64 {
    let metrics = Scraper::new()
        .unwrap()
        .collect_stats(&cluster.cluster.nodes)
        .await
        .metrics;
    let series = format!("frostproof_signer_declines_total{{reason=\"{reason}\"}}");
    metrics
        .values()
        .filter_map(|totals| totals.get(&series))
        .sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn broken_into_gateway_has_nothing_signed_where_members_verify_jobs() -> Result<()> {
    let (cluster, server) = start_cluster(1, 10, json!([])).await;
    let (issuer, stranger) = (server.get_issuer(), IssuerServer::start());
    list_publisher(&cluster, &issuer.create_rule()).await?;
    let deployment_id = load_manifest(&cluster).get_document().deployment_id.clone();
    let create_token = |group: &str, issuer: &Issuer, name: &str, value: Value| {
        let mut issuer = issuer.clone();
        issuer.claims[name] = value;
        issuer.create_token(&format_audience(
            &deployment_id,
            Some(&get_public_key(&derive_forging_key(group))),
        ))
    };
    // The real token's signature, under claims with the gateway's audience.
    let altered_token = create_token("group-4", &issuer, "run_id", json!("1"));
    let altered_token = format!(
        "{}.{}",
        altered_token.rsplit_once('.').unwrap().0,
        issuer.create_token("").rsplit_once('.').unwrap().1
    );
    let forgeries = [
        // The first two are controls: a group that lists the gateway, and a job of the publisher itself.
        Forgery::NodeKey,
        Forgery::Token(create_token("group-1", &issuer, "run_id", json!("1"))),
        Forgery::NodeKey,
        Forgery::StolenToken,
        Forgery::Token(altered_token),
        Forgery::Token(create_token(
            "group-5",
            &issuer,
            "repository_id",
            json!("75"),
        )),
        Forgery::Token(create_token(
            "group-6",
            &stranger.get_issuer(),
            "run_id",
            json!("1"),
        )),
        Forgery::Token(create_token("group-7", &issuer, "exp", json!(1))),
        Forgery::RealAuthorization,
        Forgery::OtherGroup("group-8".parse()?),
    ];
    let groups = Vec::from_iter((0..forgeries.len()).map(|index| format!("group-{index}")));
    let forgeries = Value::from_iter(groups.iter().zip(forgeries.map(|forgery| json!(forgery))));
    let node = cluster.cluster.get_node("gateway-0")?;
    let mut command = build_node_command(
        PROGRAM.as_ref(),
        &cluster.cluster.directory,
        node,
        &StartOptions::default(),
        None,
    );
    command.push(format!("--forgeries={forgeries}"));
    cluster.kill_node(&node.name)?;
    cluster.supervise(|supervisor| {
        supervisor.start_nodes(|other| (other.name == node.name).then(|| command.clone()))
    })?;

    let job = start_job(&cluster, &server);
    for group in groups[2..].iter().rev() {
        let id = job
            .submit(&create_request(group, "release"), WAIT_TIMEOUT)
            .await?;
        let is_declined = async || {
            let status = json!(cluster.client.get_request(&id).await?);
            Ok(status["pending_detail"]
                .as_str()
                .is_some_and(|detail| detail.contains("declining (unauthorized)"))
                .then_some(()))
        };
        wait_until(&format!("the members of {group} decline"), is_declined).await?;
    }
    let forged_hash = create_forged_statement().compute_hash();
    let list_signed = || {
        let records = list_signers(&cluster).flat_map(list_signed_records);
        BTreeSet::from_iter(records.map(|record| (record.group.to_string(), record.statement_hash)))
    };
    let expected =
        BTreeSet::from_iter(groups[..2].iter().map(|group| (group.clone(), forged_hash)));
    for group in &groups[..2] {
        job.submit(&create_request(group, "release"), WAIT_TIMEOUT)
            .await?;
    }
    wait_until("the controls are signed", async || {
        Ok(list_signed().is_superset(&expected).then_some(()))
    })
    .await?;
    assert_eq!(list_signed(), expected);
    assert_eq!(stranger.lock_state().paths, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_round_yields_a_checkable_exclusion_and_checkable_audit_records() -> Result<()> {
    let behaviors = json!([{"node": "signer-0", "behavior": "invalid_share", "group": "group-1"}]);
    let (cluster, server) = start_cluster(1, 2, behaviors).await;
    let rule = server.get_issuer().create_rule();
    list_publisher(&cluster, &rule).await?;
    let result = cluster
        .client
        .sign(&create_request("group-1", "admin"), WAIT_TIMEOUT)
        .await;
    assert!(
        matches!(&result, Err(Error::Rejected(problem)) if problem.code == "authorization_required"),
        "{result:?}"
    );

    cluster.arm()?;
    let job = start_job(&cluster, &server);
    let sign_until_exclusion = async || {
        let requests =
            Vec::from_iter((0..20).map(|index| create_request("group-1", &index.to_string())));
        job.sign_batch(&requests, WAIT_TIMEOUT, |_, result| {
            assert!(result.is_ok(), "{result:?}")
        })
        .await;
        Ok(job.list_exclusions().await?.pop())
    };
    let exclusion = wait_until("the cheater is excluded", sign_until_exclusion).await?;
    assert_eq!(&*exclusion.member, "signer-0");
    let path = cluster.cluster.directory.join("bundle.json");
    fs::write(&path, job.get_evidence(&exclusion.evidence_id).await?)?;
    let extract = Manifest::from_json(&job.get_evidence_manifest(&exclusion.evidence_id).await?)?;
    assert_eq!(
        Checker::new(&extract).check_file(&path).verdict,
        Outcome::Proven
    );

    let node = cluster.cluster.get_node("signer-0")?;
    let record = list_signed_records(node).remove(0);
    let summary = record.job.unwrap();
    let path = node
        .data_dir
        .join(format!("jobs/{}.json", summary.token_hash));
    let proof: JobProof = serde_json::from_slice(
        &wait_until("the proof is saved", async || Ok(fs::read(&path).ok())).await?,
    )?;
    let descriptor = &extract.get_group("group-1").unwrap().descriptor;
    assert_eq!(
        proof.verify(descriptor, record.statement_hash, &record.authorization)?,
        summary.claims
    );
    assert_eq!((&*record.requester, &proof.rule), ("left-pad-ci", &rule));
    let issuer_signature = proof.token.rsplit('.').next().unwrap();
    let audit_path = node.data_dir.join(AUDIT_DIRECTORY).join("00000001.jsonl");
    for path in cluster
        .cluster
        .nodes
        .iter()
        .map(|node| &node.log)
        .chain([&audit_path])
    {
        assert!(
            !String::from_utf8_lossy(&fs::read(path)?).contains(issuer_signature),
            "{path:?}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_request_outlasts_its_leader_and_an_issuers_outage_and_a_rerun_finds_it() -> Result<()>
{
    let (cluster, server) = start_cluster(3, 2, json!([])).await;
    list_publisher(&cluster, &server.get_issuer().create_rule()).await?;
    let signer_names = Vec::from_iter(list_signers(&cluster).map(|node| node.name.clone()));
    signer_names
        .iter()
        .try_for_each(|name| cluster.kill_node(name))?;
    let request = create_request("group-1", "release");
    let id = start_job(&cluster, &server)
        .submit(&request, WAIT_TIMEOUT)
        .await?;
    cluster.kill_node(&cluster.wait_for_leader().await?)?;

    server.lock_state().key_service = KeyService::Failing;
    signer_names
        .iter()
        .try_for_each(|name| cluster.restart_node(name))?;
    let is_declined =
        async || Ok((count_declines(&cluster, "IssuerUnavailable").await > 0.0).then_some(()));
    wait_until("members decline", is_declined).await?;
    cluster.sign_release(GATEWAY_GROUP, 1).await?;

    server.lock_state().key_service = KeyService::Available;
    assert_eq!(
        start_job(&cluster, &server)
            .sign(&request, WAIT_TIMEOUT)
            .await?
            .id,
        id
    );
    server.lock_state().issuer.key_index = 1;
    start_job(&cluster, &server)
        .sign(&create_request("group-1", "after a rotation"), WAIT_TIMEOUT)
        .await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_pending_request_ends_with_its_authorization_or_its_publisher() -> Result<()> {
    let (cluster, server) = start_cluster(1, 2, json!([])).await;
    let rule = PublisherRule {
        authorization_seconds: 1,
        ..server.get_issuer().create_rule()
    };
    list_publisher(&cluster, &rule).await?;
    list_signers(&cluster).try_for_each(|node| cluster.kill_node(&node.name))?;
    let (job, request) = (
        start_job(&cluster, &server),
        create_request("group-1", "long-lived"),
    );
    job.submit(&request, WAIT_TIMEOUT).await?;

    server.lock_state().issuer.lifetime_seconds = 3;
    let result = start_job(&cluster, &server)
        .sign(&create_request("group-1", "short-lived"), WAIT_TIMEOUT)
        .await;
    assert!(
        matches!(&result, Err(Error::Refused { code, .. }) if code == "authorization_expired"),
        "{result:?}"
    );

    publish_edition(&cluster, |document| {
        document.requesters.last_mut().unwrap().retired = true
    })
    .await?;
    let result = job.sign(&request, WAIT_TIMEOUT).await;
    assert!(
        matches!(&result, Err(Error::Refused { code, .. }) if code == "authorization_revoked"),
        "{result:?}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn jobs_keep_signing_while_a_changed_rule_waits_for_its_edition() -> Result<()> {
    let (cluster, server) = start_cluster(1, 2, json!([])).await;
    let rule = server.get_issuer().create_rule();
    list_publisher(&cluster, &rule).await?;
    let mut changed_rule = rule.clone();
    changed_rule.claims.insert("run_id".into(), "*".into());
    (cluster.client)
        .add_publisher(&"left-pad-ci-2".parse()?, None, &changed_rule)
        .await?;
    start_job(&cluster, &server)
        .sign(&create_request("group-1", "release"), WAIT_TIMEOUT)
        .await?;

    // Members verify the earlier rule only while the gateways trust it.
    cluster.client.remove_publishers("left-pad-ci").await?;
    let result = start_job(&cluster, &server)
        .sign(
            &create_request("group-1", "after the removal"),
            WAIT_TIMEOUT,
        )
        .await;
    assert!(
        matches!(&result, Err(Error::Rejected(problem)) if problem.code == "authorization_required"),
        "{result:?}"
    );
    Ok(())
}
