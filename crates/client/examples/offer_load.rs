//! Calls `Client::sign` at a fixed rate, whatever the cluster does, and prints the results of each second.
//!
//! Usage: `offer_load RATE DURATION_SECONDS TIMEOUT_SECONDS GROUP_COUNT`, with `FROSTPROOF_URL`,
//! `FROSTPROOF_TOKEN` and optionally `FROSTPROOF_CA_FILE`. The groups are `group-0` and so on, by Zipf's law.

use std::{
    collections::BTreeMap,
    env,
    sync::Arc,
    time::{Duration, Instant},
};

use frostproof_client::{Client, ClientOptions, Error, SignRequest, Statement};

async fn sign_statement(client: &Client, group_count: f64, timeout: Duration) -> &'static str {
    let group_index = (group_count + 1.0).powf(rand::random()) as usize - 1;
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: format!("{:300}", rand::random::<u128>()).into(),
    };
    let group = format!("group-{group_index}")
        .parse()
        .expect("a valid name");
    match (client.sign(&SignRequest::new(group, statement), timeout)).await {
        Ok(_) => "signed",
        Err(Error::Timeout { id: Some(_), .. }) => "pending",
        Err(error) if error.to_string().contains("HTTP 429") => "throttled",
        Err(Error::Timeout { .. }) => "timed out",
        Err(_) => "failed",
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Result::<Vec<f64>, _>::from_iter(env::args().skip(1).map(|text| text.parse()))?;
    let [rate, duration_seconds, timeout_seconds, group_count] = arguments[..] else {
        return Err("expected RATE DURATION_SECONDS TIMEOUT_SECONDS GROUP_COUNT".into());
    };
    let token = env::var("FROSTPROOF_TOKEN")?;
    let mut options = ClientOptions::new(env::var("FROSTPROOF_URL")?.split(','), Some(&token));
    options.ca_file = env::var_os("FROSTPROOF_CA_FILE").map(Into::into);
    frostproof_node::raise_open_file_limit()?;
    let (client, runtime) = (
        Arc::new(Client::new(options)?),
        tokio::runtime::Runtime::new()?,
    );
    let (started_at, timeout) = (Instant::now(), Duration::from_secs_f64(timeout_seconds));
    let tasks = Vec::from_iter((0..(rate * duration_seconds) as u64).map(|index| {
        let scheduled_at = started_at + Duration::from_secs_f64(index as f64 / rate);
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        let client = client.clone();
        runtime.spawn(async move {
            let outcome = Box::pin(sign_statement(&client, group_count, timeout)).await;
            (outcome, started_at.elapsed().as_secs())
        })
    }));
    let mut counts = BTreeMap::<_, BTreeMap<_, u64>>::new();
    for task in tasks {
        let (outcome, second) = runtime.block_on(task)?;
        *counts
            .entry(outcome)
            .or_default()
            .entry(second)
            .or_default() += 1;
    }
    for (outcome, counts) in counts {
        println!("{outcome}: {} {counts:?}", counts.values().sum::<u64>());
    }
    Ok(())
}
