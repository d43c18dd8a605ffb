//! SHA-512 (FIPS 180-4) of many public messages at once, one per vector lane.

use std::array;
use std::ops::Range;

use sha2::block_api::compress512;

use crate::curve::Arithmetic;
use crate::simd::{Cpu, LANE_COUNT, Vector, map_indices};

const BLOCK_BYTES: usize = 128;

/// A longer message is hashed where it is, because lanes need a padded copy.
const MAX_COPIED_BYTES: usize = 8 << 10;

/// No backend hashes this few messages in lanes.
const MAX_SERIAL_MESSAGE_COUNT: usize = 2;

type Block = [u8; BLOCK_BYTES];

#[rustfmt::skip]
const INITIAL_STATE: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
    0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

#[rustfmt::skip]
const ROUND_CONSTANTS: [[u64; 16]; 5] = [[
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc,
    0x3956c25bf348b538, 0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118,
    0xd807aa98a3030242, 0x12835b0145706fbe, 0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2,
    0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235, 0xc19bf174cf692694,
], [
    0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5,
    0x983e5152ee66dfab, 0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4,
    0xc6e00bf33da88fc2, 0xd5a79147930aa725, 0x06ca6351e003826f, 0x142929670a0e6e70,
], [
    0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed, 0x53380d139d95b3df,
    0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30,
    0xd192e819d6ef5218, 0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8,
], [
    0x19a4c116b8d2d0c8, 0x1e376c085141ab53, 0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8,
    0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373, 0x682e6ff3d6b2b8a3,
    0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b,
], [
    0xca273eceea26619c, 0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178,
    0x06f067aa72176fba, 0x0a637dc5a2c898a6, 0x113f9804bef90dae, 0x1b710b35131c471b,
    0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc, 0x431d67c49c100d4c,
    0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
]];

/// The start of a message, of which all whole blocks are compressed.
#[derive(Clone)]
pub struct Prefix {
    state: [u64; 8],
    partial_block: Block,
    length: usize,
}

impl Prefix {
    const EMPTY: Self = Self {
        state: INITIAL_STATE,
        partial_block: [0; _],
        length: 0,
    };

    pub fn new(parts: &[&[u8]]) -> Self {
        Self::EMPTY.append_parts(parts.iter().copied())
    }

    fn append_parts<'a>(self, parts: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut prefix = self;
        for part in parts {
            let offset = prefix.length % BLOCK_BYTES;
            let (head, rest) = part.split_at(part.len().min(BLOCK_BYTES - offset));
            prefix.partial_block[offset..][..head.len()].copy_from_slice(head);
            if offset + head.len() == BLOCK_BYTES {
                let (blocks, tail) = rest.as_chunks();
                compress512(&mut prefix.state, &[prefix.partial_block]);
                compress512(&mut prefix.state, blocks);
                prefix.partial_block[..tail.len()].copy_from_slice(tail);
            }
            prefix.length += part.len();
        }
        prefix
    }
}

/// Messages that wait to be hashed together.
pub struct HashBatch {
    padded_bytes: Vec<u8>,
    /// The state of each message, and the bytes that it still needs.
    messages: Vec<([u64; 8], Range<usize>)>,
    /// The messages are too few for lanes, so only their last blocks are copied.
    is_serial: bool,
}

impl HashBatch {
    /// The counts are estimates.
    pub fn with_capacity(message_count: usize, block_count: usize) -> Self {
        let is_serial = message_count <= MAX_SERIAL_MESSAGE_COUNT;
        let block_count = if is_serial {
            2 * message_count
        } else {
            block_count
        };
        Self {
            padded_bytes: Vec::with_capacity(block_count * BLOCK_BYTES),
            messages: Vec::with_capacity(message_count),
            is_serial,
        }
    }

    /// Adds the concatenation of `parts`.
    pub fn push(&mut self, parts: &[&[u8]]) {
        if parts.iter().any(|part| part.len() > MAX_COPIED_BYTES) {
            self.push_padded(&Prefix::new(parts), []);
        } else {
            self.push_with_prefix(&Prefix::EMPTY, parts.iter().copied());
        }
    }

    /// Adds the concatenation of `prefix` and `parts`.
    pub fn push_with_prefix<'a>(
        &mut self,
        prefix: &Prefix,
        parts: impl IntoIterator<Item = &'a [u8]>,
    ) {
        match self.is_serial {
            true => self.push_padded(&prefix.clone().append_parts(parts), []),
            false => self.push_padded(prefix, parts),
        }
    }

    fn push_padded<'a>(&mut self, prefix: &Prefix, parts: impl IntoIterator<Item = &'a [u8]>) {
        let bytes = &mut self.padded_bytes;
        let (start, partial_length) = (bytes.len(), prefix.length % BLOCK_BYTES);
        bytes.extend_from_slice(&prefix.partial_block[..partial_length]);
        for part in parts {
            bytes.extend_from_slice(part);
        }
        let bit_count = 8 * (prefix.length - partial_length + bytes.len() - start) as u128;
        bytes.push(0x80);
        bytes.resize((bytes.len() + 16).next_multiple_of(BLOCK_BYTES) - 16, 0);
        bytes.extend_from_slice(&bit_count.to_be_bytes());
        self.messages.push((prefix.state, start..bytes.len()));
    }

    /// Returns the digests, in the order of the messages.
    pub fn finalize(self, backend: impl Arithmetic) -> Vec<[u8; 64]> {
        let mut jobs: Vec<_> = (self.messages.into_iter())
            .map(|(state, range)| Job {
                state,
                blocks: self.padded_bytes[range].as_chunks().0,
            })
            .collect();
        backend.compress_blocks(&mut jobs);
        let encode_state = |job: &Job| {
            let mut digest = [0; 64];
            digest.copy_from_slice(job.state.map(u64::to_be_bytes).as_flattened());
            digest
        };
        jobs.iter().map(encode_state).collect()
    }
}

/// The blocks that remain to be compressed into a state.
pub struct Job<'a> {
    state: [u64; 8],
    blocks: &'a [Block],
}

impl Job<'_> {
    pub fn compress_serially(&mut self) {
        compress512(&mut self.state, std::mem::take(&mut self.blocks));
    }
}

/// A lane whose job ends takes the next one. Too few jobs for a vector are left to the library.
pub fn compress_in_lanes<C: Cpu>(cpu: C, jobs: &mut [Job]) {
    let mut waiting_jobs = jobs.iter_mut();
    let mut running_jobs: Vec<&mut Job> = Vec::with_capacity(LANE_COUNT);
    loop {
        running_jobs.retain(|job| !job.blocks.is_empty());
        running_jobs.extend(waiting_jobs.by_ref().take(LANE_COUNT - running_jobs.len()));
        if running_jobs.len() < C::MIN_HASHED_LANE_COUNT {
            return running_jobs.into_iter().for_each(Job::compress_serially);
        }
        let lanes = array::from_fn(|lane| &**running_jobs.get(lane).unwrap_or(&running_jobs[0]));
        let states = cpu.run(
            #[inline(always)]
            || compress_next_blocks(cpu, lanes),
        );
        for (job, state) in running_jobs.iter_mut().zip(states) {
            (job.state, job.blocks) = (state, &job.blocks[1..]);
        }
    }
}

#[inline(always)]
fn rotate_right<V: Vector>(value: V, bit_count: u64) -> V {
    value
        .shift_right(bit_count)
        .or(value.shift_left(64 - bit_count))
}

#[inline(always)]
fn xor_rotations<V: Vector>(value: V, bit_counts: [u64; 2]) -> V {
    rotate_right(value, bit_counts[0]).xor(rotate_right(value, bit_counts[1]))
}

#[inline(always)]
fn compress_next_blocks<C: Cpu>(cpu: C, jobs: [&Job; LANE_COUNT]) -> [[u64; 8]; LANE_COUNT] {
    // Each row has a job's block and then its state.
    let mut rows = [[[0; 4]; 6]; LANE_COUNT];
    for (row, job) in rows.iter_mut().zip(jobs) {
        let (words, state) = row.as_flattened_mut().split_at_mut(16);
        for (word, bytes) in words.iter_mut().zip(job.blocks[0].as_chunks().0) {
            *word = u64::from_be_bytes(*bytes);
        }
        state.copy_from_slice(&job.state);
    }
    let mut columns = map_indices!([0, 1, 2, 3, 4, 5], |index| {
        cpu.load_columns(map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |lane| &rows[lane][index]))
    });
    let (words, state) = columns.as_flattened_mut().split_at_mut(16);
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] =
        map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |index| state[index]);
    for (pass, constants) in ROUND_CONSTANTS.iter().enumerate() {
        map_indices!(
            [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15],
            |index| {
                if pass > 0 {
                    let (x, y) = (words[(index + 1) % 16], words[(index + 14) % 16]);
                    words[index] = (words[index].add(words[(index + 9) % 16]))
                        .add(xor_rotations(x, [1, 8]).xor(x.shift_right(7)))
                        .add(xor_rotations(y, [19, 61]).xor(y.shift_right(6)));
                }
                let choice = f.xor(g).and(e).xor(g);
                let majority = a.xor(b).and(b.xor(c)).xor(b);
                let first = (words[index]
                    .add(cpu.splat(constants[index]))
                    .add(h)
                    .add(choice))
                .add(xor_rotations(e, [14, 18]).xor(rotate_right(e, 41)));
                let second = (xor_rotations(a, [28, 34]).xor(rotate_right(a, 39))).add(majority);
                (h, g, f, e, d, c, b, a) = (g, f, e, d.add(first), c, b, a, first.add(second));
            }
        );
    }
    let variables = [a, b, c, d, e, f, g, h];
    let [low, high] = map_indices!([0, 4], |offset| {
        Vector::store_columns(map_indices!([0, 1, 2, 3], |index| state[offset + index]
            .add(variables[offset + index])))
    });
    map_indices!([0, 1, 2, 3, 4, 5, 6, 7], |lane| {
        let ([a, b, c, d], [e, f, g, h]) = (low[lane], high[lane]);
        [a, b, c, d, e, f, g, h]
    })
}
