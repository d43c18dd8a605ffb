//! Runs the look-ups, submissions and polls of `frostproof sign`, so that no file waits for another.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
};

use anyhow::Result;
use frostproof_client::{Error, SignRequest, SignedRequest};
use frostproof_formats::{create_next_statement, encode_signature_file};
use frostproof_protocol::Statement;
use futures::{StreamExt, channel::mpsc, future, stream};
use tokio::sync::Semaphore;
use typed_arena::Arena;

use super::{
    file_selection::SelectedFile,
    reattachment::{Job, Run, Step, VerifiedFile, has_variable_statement},
};

const MAX_CONCURRENT_POLLS: usize = 32;

/// Calls `on_result` once for each of `jobs`, with its file index.
pub async fn execute_jobs(
    run: &Run<'_>,
    files: &[SelectedFile<'_>],
    jobs: Vec<Job>,
    create_request: impl Fn(Statement) -> SignRequest,
    on_result: impl FnMut(usize, Result<VerifiedFile>),
) {
    if jobs.is_empty() {
        return;
    }
    let unfinished_count = Cell::new(jobs.len());
    let on_result = RefCell::new(on_result);
    let (next_sender, next_jobs) = mpsc::unbounded();
    let enqueue_job =
        |job| (next_sender.unbounded_send(job)).expect("an unfinished job keeps it open");
    let finish_job = |file_index, result| {
        on_result.borrow_mut()(file_index, result);
        unfinished_count.update(|count| count - 1);
        if unfinished_count.get() == 0 {
            next_sender.close_channel();
        }
    };

    let arena = Arena::new();
    let submitted_jobs = RefCell::new(HashMap::new());
    let (arena, submitted_jobs) = (&arena, &submitted_jobs);
    let (pending_sender, pending_jobs) = mpsc::unbounded();
    let submissions = stream::iter(jobs)
        .chain(next_jobs)
        .map(|mut job| async move {
            let file_name = files[job.file_index].get_name();
            let step = run.assign_key(&mut job, &file_name).await;
            (job, step)
        })
        .buffer_unordered(run.max_concurrent_lookups)
        .filter_map(move |(job, step)| {
            match step {
                Ok(Step::Submit) => {
                    let job: &Job = arena.alloc(job);
                    submitted_jobs.borrow_mut().insert(job.file_index, job);
                    return future::ready(Some((job.file_index, &job.request)));
                }
                Ok(Step::Wait(id)) => (pending_sender.unbounded_send((job, id)))
                    .expect("the receiver outlives the sender"),
                Ok(Step::Write(file)) => finish_job(job.file_index, Ok(file)),
                Err(error) => finish_job(job.file_index, Err(error)),
            }
            future::ready(None)
        });
    let handle_response = |file_index, request: &SignRequest, result: Result<SignedRequest, _>| {
        let enqueue_request = |request, follows_refusal| {
            enqueue_job(Job {
                file_index,
                file_statement: submitted_jobs.borrow()[&file_index].file_statement.clone(),
                request,
                follows_refusal,
            })
        };
        let signed = match result {
            Ok(signed) => signed,
            // A concurrent submission has taken the key. The next look-up finds it.
            Err(Error::Rejected(problem))
                if problem.code == "idempotency_key_reused" && has_variable_statement(request) =>
            {
                return enqueue_request(request.clone(), false);
            }
            Err(error) if run.may_have_replacement(request, &error) => {
                return enqueue_request(request.clone(), true);
            }
            Err(error) => return finish_job(file_index, Err(error.into())),
        };
        let (statement, file_name) = (&request.statement, files[file_index].get_name());
        if let Some(statement) = create_next_statement(statement, &signed.signature, &file_name) {
            return enqueue_request(create_request(statement), false);
        }
        let file = VerifiedFile {
            request_id: signed.id,
            bytes: encode_signature_file(statement, &signed.group_key, &signed.signature),
        };
        finish_job(file_index, Ok(file))
    };
    let batch = (run.client).sign_stream(submissions, run.get_remaining_timeout(), handle_response);

    let permits = Semaphore::new(MAX_CONCURRENT_POLLS.min(run.max_concurrent_lookups));
    let polls = pending_jobs.for_each_concurrent(None, async |(job, id)| {
        let timeout = run.get_remaining_timeout();
        match (run.client.wait_for_request_in_turns(&id, timeout, &permits)).await {
            Ok(_) => enqueue_job(job),
            Err(error) => finish_job(job.file_index, Err(error.into())),
        }
    });
    tokio::join!(batch, polls);
}
