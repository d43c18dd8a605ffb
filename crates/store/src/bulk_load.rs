//! Writes a history of finished requests as sorted tables, for benchmarks of large stores. The
//! content is what `Accept` and `Finish` commands would have left.

use std::{collections::BTreeMap, io, sync::Mutex};

use itertools::Itertools;
use rayon::prelude::*;

use crate::{
    Outcome, Request, RequestOrigin, RequestResult, Store, Totals,
    apply::build_binding_key,
    keys::{Key, Table, encode_value},
    request_tables::build_label_keys,
};

const CHUNK_REQUEST_COUNT: u64 = 20_000;

impl Store {
    /// Fills an empty store with `create_request(sequence)`, which must be a pure function with
    /// distinct ids. The totals are recorded with the next batch of commands.
    pub fn load_finished_requests(
        &mut self,
        request_count: u64,
        create_request: impl Fn(u64) -> (Request, RequestOrigin, Outcome) + Sync,
    ) -> io::Result<()> {
        if self.position.is_some() {
            return Err(io::Error::other("cannot bulk-load a store that is in use"));
        }
        let bindings = Mutex::new(BTreeMap::new());
        let (mut ids, index_keys): (Vec<(Key, u64)>, Vec<Vec<Key>>) = (0..request_count)
            .into_par_iter()
            .map(|sequence| {
                let (Request { header, .. }, origin, outcome) = create_request(sequence);
                (bindings.lock().expect("lock is not poisoned"))
                    .insert(header.group.clone(), origin.descriptor_hash);
                let refused_key = matches!(outcome.result, RequestResult::Refused { .. })
                    .then(|| Table::Refused.build_sequence_key(sequence));
                let index_keys =
                    build_label_keys(&header, Some(&origin), sequence).chain(refused_key);
                let id_key = Table::RequestId.build_key(&header.id);
                ((id_key, sequence), index_keys.collect())
            })
            .unzip();
        let mut index_keys: Vec<Key> = index_keys.into_par_iter().flatten_iter().collect();
        ids.par_sort_unstable();
        index_keys.par_sort_unstable();
        let refused_count = index_keys.partition_point(|key| key[0] == Table::Refused as u8) as u64;

        let bindings: BTreeMap<Key, Vec<u8>> =
            (bindings.into_inner().expect("lock is not poisoned").iter())
                .map(|binding| (build_binding_key(binding.0), encode_value(&binding).into()))
                .collect();

        let create_request = &create_request;
        let generate_table =
            |table: Table, encode: fn((Request, RequestOrigin, Outcome)) -> bytes::Bytes| {
                let chunk_starts = (0..request_count).step_by(CHUNK_REQUEST_COUNT as usize);
                chunk_starts.flat_map(move |start| {
                    (start..request_count.min(start + CHUNK_REQUEST_COUNT))
                        .into_par_iter()
                        .map(|sequence| {
                            let value = encode(create_request(sequence)).into();
                            (table.build_sequence_key(sequence), value)
                        })
                        .collect::<Vec<_>>()
                })
            };
        let entries = (ids.into_iter())
            .map(|(key, sequence)| (key, encode_value(&sequence).into()))
            .chain(generate_table(Table::Header, |(request, origin, _)| {
                encode_value(&(request.header, origin))
            }))
            .chain(generate_table(Table::Statement, |(request, ..)| {
                encode_value(&request.statement)
            }))
            .chain(generate_table(Table::Outcome, |(.., outcome)| {
                encode_value(&outcome)
            }))
            .chain(
                index_keys
                    .into_iter()
                    .map(|key| (key, Vec::new()))
                    .merge(bindings),
            );
        let generation = self.backend.create_generation()?;
        generation.ingest(entries.map(Ok))?;
        self.backend.install_generation(generation)?;
        self.get_reader().lock().totals = Totals {
            accepted_count: request_count,
            signed_count: request_count - refused_count,
            refused_count,
            ..Totals::default()
        };
        Ok(())
    }
}
