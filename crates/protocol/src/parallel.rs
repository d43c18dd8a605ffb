use std::{num::NonZero, panic::resume_unwind, thread};

/// Maps `items` in order, on scoped threads that each take at least `min_chunk_length` items.
///
/// A small input, such as one signer's groups, starts no thread. A global pool would leave one
/// thread per core in each of thousands of signer processes.
pub fn map_in_parallel<T: Sync, U: Send>(
    items: &[T],
    min_chunk_length: usize,
    function: impl Fn(&T) -> U + Sync,
) -> Vec<U> {
    let map_chunk = |chunk: &[T]| chunk.iter().map(&function).collect::<Vec<_>>();
    if items.len() <= min_chunk_length {
        return map_chunk(items);
    }
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    let chunk_length = items.len().div_ceil(core_count).max(min_chunk_length);
    if items.len() <= chunk_length {
        return map_chunk(items);
    }
    thread::scope(|scope| {
        let threads: Vec<_> = items
            .chunks(chunk_length)
            .map(|chunk| scope.spawn(|| map_chunk(chunk)))
            .collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}
