//! Measures how fast a store applies `PruneExpired`. One request in a hundred is refused.
//!
//! Arguments: DIRECTORY REQUEST_COUNT BATCH_SIZE

use std::{env, error::Error, path::Path, sync::Arc, time::Instant};

use frostproof_protocol::{
    Hash, Name, Priority, PublicKey, RequesterSignature, Signature, Statement,
};
use frostproof_replication::{AppliedPosition, SnapshotSource, StateMachine};
use frostproof_store::*;

fn create_commands(sequence: u64) -> [Command; 2] {
    let group: Name = format!("group-{}", sequence * sequence % 4000)
        .parse()
        .expect("it is a name");
    let (key, payload) = (sequence.to_string(), vec![0; 300].into());
    let header = RequestHeader {
        id: derive_request_id(&group, &key),
        group: group.clone(),
        idempotency_key: Some(key),
        release: Some(format!("release-{}", sequence / 100)),
        priority: Priority::Normal,
        statement_hash: Hash([0; 32]),
        authorization: RequesterSignature {
            requester_key: PublicKey([0; 32]),
            signature: Signature([0; 64]),
        },
        accepted_at_unix_ms: 0,
        deadline_unix_ms: 0,
    };
    let result = match sequence % 100 {
        0 => RequestResult::Refused {
            code: RefusalCode::Cancelled,
            detail: String::new(),
        },
        _ => RequestResult::Signed {
            signature: Signature([0; 64]),
            coordinator: group,
            attempt_count: 1,
            attempts: Vec::new(),
        },
    };
    let finish = Command::Finish {
        request_id: header.id,
        outcome: Outcome {
            finished_at_unix_ms: 0,
            result,
        },
    };
    let accept = Command::Accept {
        request: Arc::new(Request {
            header,
            statement: Statement::Raw { payload },
        }),
        origin: RequestOrigin {
            descriptor_hash: Hash([0; 32]),
            call_id: 0,
            token_id: "token".to_owned(),
            caller: None,
        },
    };
    [accept, finish]
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, directory, request_count, batch_size] = &Vec::from_iter(env::args())[..] else {
        return Err("expected the arguments DIRECTORY REQUEST_COUNT BATCH_SIZE".into());
    };
    let (request_count, batch_size): (u64, u64) = (request_count.parse()?, batch_size.parse()?);
    let mut store = Store::open(Path::new(directory))?;
    if store.get_applied_position()?.is_some() {
        return Err(format!("{directory} already holds a store").into());
    }
    let mut positions = (0..).map(|index| AppliedPosition {
        index,
        metadata: Vec::new(),
    });
    let raise = Command::RaiseCommandVersion(frostproof_store::COMMAND_VERSION);
    store.apply_commands(vec![raise], positions.next().expect("it does not end"))?;
    let batches = (0..request_count.div_ceil(batch_size))
        .map(|index| index * batch_size..request_count.min((index + 1) * batch_size));
    for (sequences, position) in batches.clone().zip(&mut positions) {
        store.apply_commands(sequences.flat_map(create_commands).collect(), position)?;
    }
    store.create_snapshot()?.persist()?;
    let (started_at, mut durations) = (Instant::now(), Vec::new());
    for (sequences, position) in batches.zip(positions) {
        let batch_started_at = Instant::now();
        let command = Command::PruneExpired {
            end_sequence: sequences.end,
            policy_revision: 0,
        };
        store.apply_commands(vec![command], position)?;
        durations.push(batch_started_at.elapsed());
    }
    store.create_snapshot()?.persist()?;
    let rate = request_count as f64 / started_at.elapsed().as_secs_f64();
    assert_eq!(store.get_reader().get_totals().pruned_count, request_count);
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("{rate:.0} requests/s; one command takes {median:?} at the median, {p99:?} at p99");
    Ok(())
}
