//! Several commands as one compressed command of the log (`journal/decisions/backfill-at-the-gateway.md`).
//!
//! The commands of a batch repeat their token, group, requester key and payload type. A packed command
//! is `PACKED_TAG`, the length of its content as a little-endian `u32`, and an LZ4 block of the
//! commands' encodings. Its response has one byte for each of them.

use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;
use frostproof_replication::LARGE_COMMAND_BYTES;

use crate::{Command, Response};

/// No variant of [`Command`] has this index.
const PACKED_TAG: u8 = u8::MAX;
const PACKED_COMMAND_VERSION: u32 = 4;
/// Fewer commands repeat too little.
const MIN_COMMAND_COUNT: usize = 4;
/// Leaves room for LZ4's expansion, so that the result is no large command.
const MAX_CONTENT_BYTES: usize = LARGE_COMMAND_BYTES / 8 * 7;

/// Returns commands with the same effect as the encoded `commands`: these, or one packed command.
pub fn pack_commands(commands: Vec<Bytes>, command_version: u32) -> Vec<Bytes> {
    if command_version < PACKED_COMMAND_VERSION
        || commands.len() < MIN_COMMAND_COUNT
        || commands.iter().map(Bytes::len).sum::<usize>() > MAX_CONTENT_BYTES
    {
        return commands;
    }
    let block = lz4_flex::compress_prepend_size(&commands.concat());
    vec![[&[PACKED_TAG], &block[..]].concat().into()]
}

/// Appends the commands that one command of the log holds, and returns their number.
pub fn unpack_command(encoded: &[u8], commands: &mut Vec<Command>) -> io::Result<usize> {
    let Some((&PACKED_TAG, packed)) = encoded.split_first() else {
        commands.push(borsh::from_slice(encoded)?);
        return Ok(1);
    };
    let create_error = |cause| io::Error::new(io::ErrorKind::InvalidData, cause);
    let (content_bytes, block) = lz4_flex::block::uncompressed_size(packed)
        .map_err(|error| create_error(error.to_string()))?;
    if content_bytes > MAX_CONTENT_BYTES {
        return Err(create_error(format!(
            "a packed command has {content_bytes} bytes, expected at most {MAX_CONTENT_BYTES}"
        )));
    }
    let content = lz4_flex::decompress(block, content_bytes)
        .map_err(|error| create_error(error.to_string()))?;
    if content.len() != content_bytes {
        return Err(create_error(format!(
            "a packed command has {} bytes, expected {content_bytes}",
            content.len()
        )));
    }
    let (mut rest, earlier_count) = (&content[..], commands.len());
    while !rest.is_empty() {
        commands.push(Command::deserialize(&mut rest)?);
    }
    Ok(commands.len() - earlier_count)
}

/// Returns the response to one command of the log, from those to the commands that it holds.
pub fn pack_responses(responses: &[Response]) -> Bytes {
    match responses {
        [response] => response.encode(),
        _ => Vec::from_iter(responses.iter().map(|response| *response as u8)).into(),
    }
}

/// Returns one response for each command that was passed to [`pack_commands`].
pub fn unpack_responses(responses: &[Bytes]) -> io::Result<Vec<Response>> {
    (responses.iter().flat_map(|bytes| bytes.chunks(1)))
        .map(Response::decode)
        .collect()
}

#[cfg(test)]
mod tests {
    use frostproof_protocol::Hash;

    use super::*;

    fn create_commands(count: u64) -> Vec<Command> {
        let create_command =
            |end_sequence| Command::PruneBySequence { end_sequence }.require_token(Hash([7; 32]));
        (0..count).map(create_command).collect()
    }

    fn encode_commands(commands: &[Command], command_version: u32) -> Vec<Bytes> {
        pack_commands(
            commands.iter().map(Command::encode).collect(),
            command_version,
        )
    }

    #[test]
    fn commands_are_packed_only_from_version_4_and_within_the_size_limit() {
        for (count, command_version, expected_count) in
            [(100, 4, 1), (100, 3, 100), (3, 4, 3), (5000, 4, 5000)]
        {
            let (commands, mut unpacked) = (create_commands(count), Vec::new());
            let encoded = encode_commands(&commands, command_version);
            assert_eq!(encoded.len(), expected_count);
            for command in encoded {
                unpack_command(&command, &mut unpacked).unwrap();
            }
            assert_eq!(unpacked, commands);
        }
    }

    #[test]
    fn truncated_or_oversized_packed_command_is_an_error() {
        let packed = encode_commands(&create_commands(100), 4).remove(0);
        let oversized = [&[PACKED_TAG], &u32::MAX.to_le_bytes()[..], &packed[5..]].concat();
        let truncations = (1..packed.len()).map(|length| &packed[..length]);
        for encoded in truncations.chain([&oversized[..]]) {
            assert!(unpack_command(encoded, &mut Vec::new()).is_err());
        }
    }

    #[test]
    fn responses_survive_packing() {
        use Response::*;
        let responses = [Applied, Unchanged, Conflict, Unauthorized];
        let mut packed = vec![pack_responses(&responses)];
        packed.extend(responses.chunks(1).map(pack_responses));
        assert_eq!(unpack_responses(&packed).unwrap(), responses.repeat(2));
    }
}
