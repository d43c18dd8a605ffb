//! The content of a signed file, of which a format needs either a digest or all bytes.

use std::{
    io::{self, Read},
    sync::mpsc,
    thread,
};

use bytes::Bytes;
use frostproof_protocol::MAX_PAYLOAD_BYTES;

use crate::HashAlgorithm;

const CHUNK_BYTES: usize = 1 << 20;
/// An empty buffer would grow from 32 bytes, with one system call for each size.
const INITIAL_BUFFER_BYTES: usize = 64 << 10;
const READ_AHEAD_CHUNK_COUNT: usize = 4;

/// Any reader is a `FileContent`. Another implementation can remember a digest.
pub trait FileContent: Sized {
    /// Returns one digest for each of `algorithms`, from one pass over the content.
    fn compute_digests(self, algorithms: &[HashAlgorithm]) -> io::Result<Vec<Bytes>>;

    fn compute_digest(self, algorithm: HashAlgorithm) -> io::Result<Bytes> {
        Ok(self.compute_digests(&[algorithm])?.remove(0))
    }

    /// Returns the algorithm of the only available digest, if the content itself is not available.
    fn get_required_algorithm(&self) -> Option<HashAlgorithm> {
        None
    }

    /// Stops one byte beyond [`MAX_PAYLOAD_BYTES`].
    fn read_payload(self) -> io::Result<Bytes>;
}

impl<R: Read + Send> FileContent for R {
    fn compute_digests(self, algorithms: &[HashAlgorithm]) -> io::Result<Vec<Bytes>> {
        let mut hashers = Vec::from_iter(algorithms.iter().map(|entry| (entry.create_hasher)()));
        stream_chunks(self, |chunk| {
            hashers.iter_mut().for_each(|hasher| hasher.update(chunk));
        })?;
        let digests = hashers.into_iter().map(|hasher| hasher.finalize().into());
        Ok(digests.collect())
    }

    fn read_payload(self) -> io::Result<Bytes> {
        let mut payload = Vec::new();
        self.take(MAX_PAYLOAD_BYTES as u64 + 1)
            .read_to_end(&mut payload)?;
        Ok(payload.into())
    }
}

/// Replaces the content of `chunk`, which is shorter than `CHUNK_BYTES` only at the end of `reader`.
fn read_chunk(reader: &mut impl Read, mut chunk: Vec<u8>) -> io::Result<Vec<u8>> {
    chunk.clear();
    reader.take(CHUNK_BYTES as u64).read_to_end(&mut chunk)?;
    Ok(chunk)
}

/// After the first chunk, a second thread reads while this one calls `consume`.
fn stream_chunks(mut reader: impl Read + Send, mut consume: impl FnMut(&[u8])) -> io::Result<()> {
    let first_chunk = read_chunk(&mut reader, Vec::with_capacity(INITIAL_BUFFER_BYTES))?;
    consume(&first_chunk);
    if first_chunk.len() == CHUNK_BYTES {
        thread::scope(|scope| {
            let (empty_sender, empty_chunks) = mpsc::channel();
            let (full_sender, full_chunks) = mpsc::channel();
            scope.spawn(move || {
                let new_chunks =
                    (0..READ_AHEAD_CHUNK_COUNT).map(|_| Vec::with_capacity(CHUNK_BYTES));
                (new_chunks.chain(empty_chunks))
                    .try_for_each(|chunk| full_sender.send(read_chunk(&mut reader, chunk)))
            });
            for chunk in full_chunks {
                let chunk = chunk?;
                consume(&chunk);
                if chunk.len() < CHUNK_BYTES || empty_sender.send(chunk).is_err() {
                    break;
                }
            }
            io::Result::Ok(())
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    use super::*;

    #[test]
    fn digest_covers_every_byte_around_chunk_boundaries() {
        let bytes = Vec::from_iter((0..9 * CHUNK_BYTES).map(|index| (index % 251) as u8));
        for length in [
            0,
            CHUNK_BYTES - 1,
            CHUNK_BYTES,
            CHUNK_BYTES + 1,
            bytes.len() - 1,
            bytes.len(),
        ] {
            let content = &bytes[..length];
            let digest = content.compute_digest(HashAlgorithm::SHA256).unwrap();
            assert_eq!(digest[..], Sha256::digest(content)[..], "{length}");
        }
    }

    #[test]
    fn read_error_after_the_first_chunk_is_returned() {
        struct FailingReader;
        impl Read for FailingReader {
            fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
                Err(io::ErrorKind::StaleNetworkFileHandle.into())
            }
        }
        let content = io::repeat(1)
            .take(3 * CHUNK_BYTES as u64)
            .chain(FailingReader);
        let error = content.compute_digest(HashAlgorithm::SHA512).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StaleNetworkFileHandle);
    }
}
