//! OpenPGP files as other tools leave them: armored or binary, with other parties' signatures and keys.

use frostproof_protocol::{OpenpgpStatement, PublicKey, Signature, verify_signature};
use itertools::Itertools;

use crate::{
    armor::*,
    openpgp::{compute_message, encode_openpgp_signature, parse_key_body, parse_signature_body},
    signature_file::{MAX_SIGNATURE_COUNT, trim_text},
};

const SIGNATURE_TYPE_ID: u8 = 2;
const PUBLIC_KEY_TYPE_ID: u8 = 6;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Packet {
    type_id: u8,
    header: Vec<u8>,
    body: Vec<u8>,
}

impl Packet {
    /// Reads either header format (RFC 9580, section 4.2). Only data packets have partial lengths.
    fn read(input: &mut &[u8]) -> Option<Self> {
        let (type_id, header_bytes, body_bytes) = match **input {
            [first @ 0xc0..=0xff, length @ 0..192, ..] => (first & 0x3f, 2, length.into()),
            [first @ 0xc0..=0xff, high @ 192..224, low, ..] => (
                first & 0x3f,
                3,
                u32::from_be_bytes([0, 0, high - 192, low]) + 192,
            ),
            [first @ 0xc0..=0xff, 255, ref rest @ ..] => {
                (first & 0x3f, 6, u32::from_be_bytes(*rest.first_chunk()?))
            }
            [first @ 0x80..0xc0, ref rest @ ..] if first & 3 != 3 => {
                let digits = rest.get(..1 << (first & 3))?;
                let length = (digits.iter()).fold(0, |sum, &digit| sum << 8 | u32::from(digit));
                (first >> 2 & 0xf, 1 + digits.len(), length)
            }
            _ => return None,
        };
        Some(Self {
            type_id,
            header: input.split_off(..header_bytes)?.to_vec(),
            body: input.split_off(..body_bytes as usize)?.to_vec(),
        })
    }
}

fn parse_packets(mut input: &[u8], max_count: usize) -> Option<Vec<Packet>> {
    let mut packets = Vec::new();
    while !input.is_empty() && packets.len() < max_count {
        packets.push(Packet::read(&mut input)?);
    }
    (input.is_empty() && !packets.is_empty()).then_some(packets)
}

fn parse_signature_packets(block: &[u8]) -> Option<Vec<Packet>> {
    parse_packets(block, MAX_SIGNATURE_COUNT)
        .filter(|packets| (packets.iter()).all(|packet| packet.type_id == SIGNATURE_TYPE_ID))
}

/// Returns the packets of each armored block, or all of a binary file.
fn decode_blocks(label: &str, bytes: &[u8]) -> Option<Vec<Vec<u8>>> {
    match is_armored(bytes) {
        true => decode_armor_blocks(label, &String::from_utf8_lossy(trim_text(bytes))),
        false => Some(vec![bytes.to_vec()]),
    }
}

pub(crate) fn is_armored(bytes: &[u8]) -> bool {
    trim_text(bytes).starts_with(b"-----BEGIN PGP")
}

pub(crate) fn is_binary_key(bytes: &[u8]) -> bool {
    Packet::read(&mut &*bytes).is_some_and(|packet| packet.type_id == PUBLIC_KEY_TYPE_ID)
}

/// Returns the one group key of a key file or keyring.
pub(crate) fn parse_public_key(bytes: &[u8]) -> Result<PublicKey, String> {
    let packets = decode_blocks(KEY_LABEL, bytes)
        .and_then(|blocks| parse_packets(&blocks.concat(), usize::MAX));
    let keys = (packets.iter().flatten())
        .filter(|packet| packet.type_id == PUBLIC_KEY_TYPE_ID)
        .filter_map(|packet| parse_key_body(&packet.body));
    match Vec::from_iter(keys.unique())[..] {
        [key] => Ok(key),
        [] => Err("expected the output of `frostproof public-key --format openpgp`".to_owned()),
        ref keys => Err(format!(
            "it has the keys of {} groups, expected one",
            keys.len()
        )),
    }
}

/// A file of document signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct OpenpgpFile {
    pub cleartext: Option<Cleartext>,
    is_armored: bool,
    /// The signature packets of each armored block.
    blocks: Vec<Vec<Packet>>,
}

impl OpenpgpFile {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = trim_text(bytes);
        let (cleartext, blocks) = if text.starts_with(CLEARTEXT_PREFIX.as_bytes()) {
            let (cleartext, packets) = parse_cleartext(str::from_utf8(text).ok()?)?;
            // GnuPG computes only the hashes that the header names.
            (cleartext.hash_names.iter()).find(|name| *name == HASH_NAME)?;
            (Some(cleartext), vec![packets])
        } else {
            (None, decode_blocks(SIGNATURE_LABEL, bytes)?)
        };
        let file = Self {
            cleartext,
            is_armored: is_armored(bytes),
            blocks: (blocks.iter())
                .map(|block| parse_signature_packets(block))
                .collect::<Option<_>>()?,
        };
        (file.list_packets().count() <= MAX_SIGNATURE_COUNT
            && file.get_created_unix_seconds().is_some())
        .then_some(file)
    }

    /// Reads a file that [`Self::parse`] rejects as the cleartext, if any, and one block of all its
    /// intact armored signatures. So a repair deletes no other party's signature.
    pub fn recover_signatures(bytes: &[u8]) -> Option<Self> {
        let text = String::from_utf8_lossy(trim_text(bytes));
        let (cleartext, armor) = text.split_at(match text.starts_with(CLEARTEXT_PREFIX) {
            true => text.find("\n-----")? + 1,
            false => 0,
        });
        let mut blocks = find_armor_blocks(SIGNATURE_LABEL, armor);
        blocks.retain(|block| parse_signature_packets(block).is_some());
        let armor = encode_armor(SIGNATURE_LABEL, &blocks.concat());
        Self::parse([cleartext, &armor].concat().as_bytes())
    }

    fn list_packets(&self) -> impl Iterator<Item = &Packet> {
        self.blocks.iter().flatten()
    }

    /// Returns the creation time, index and value of each signature that has a group's layout.
    fn list_group_signatures(&self) -> impl Iterator<Item = (u32, usize, Signature)> {
        (self.list_packets().enumerate()).filter_map(|(index, packet)| {
            let (unix_seconds, signature) = parse_signature_body(&packet.body)?;
            Some((unix_seconds, index, signature))
        })
    }

    /// Returns the unverified creation time of the first signature that has a group's layout.
    pub fn get_created_unix_seconds(&self) -> Option<u32> {
        (self.list_group_signatures().next()).map(|(unix_seconds, ..)| unix_seconds)
    }

    /// Returns the earliest signature of `statement` under `key`, with its index. Sets the
    /// creation time of `statement` to that of the signature.
    pub fn find_signature(
        &self,
        statement: &mut OpenpgpStatement,
        key: &PublicKey,
    ) -> Option<(usize, Signature)> {
        let signatures = self.list_group_signatures();
        for (unix_seconds, index, signature) in signatures.sorted_by_key(|(time, ..)| *time) {
            match (&mut *statement, &self.cleartext) {
                (OpenpgpStatement::Detached(document), None)
                | (OpenpgpStatement::Cleartext(document), Some(_)) => {
                    document.created_unix_seconds = unix_seconds
                }
                _ => return None,
            }
            if verify_signature(key, &compute_message(statement), &signature).is_ok() {
                return Some((index, signature));
            }
        }
        None
    }

    /// Returns this file with the text of `statement`, and with the unsigned fields that stock
    /// verifiers need in the signature at `index`.
    pub fn repair_signature(
        &self,
        index: usize,
        statement: &OpenpgpStatement,
        key: &PublicKey,
        signature: &Signature,
    ) -> Self {
        let bytes = encode_openpgp_signature(statement, key, signature);
        let packet = Packet::read(&mut &bytes[..]).expect("an encoded packet is complete");
        let mut file = self.replace_packet(index, &packet);
        if let (Some(cleartext), OpenpgpStatement::Cleartext(document)) =
            (&mut file.cleartext, statement)
        {
            cleartext.text = canonicalize_cleartext(&document.payload);
        }
        file
    }

    /// Returns this file with the first signature of `source` at `index`.
    pub fn replace_signature(&self, index: usize, source: &Self) -> Self {
        self.replace_packet(index, &source.blocks[0][0])
    }

    fn replace_packet(&self, index: usize, replacement: &Packet) -> Self {
        let mut file = self.clone();
        let packet = (file.blocks.iter_mut().flatten().nth(index)).expect("index is a packet's");
        if packet.body != replacement.body {
            packet.clone_from(replacement);
        }
        file
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = (self.cleartext.as_ref()).map_or(Vec::new(), |text| text.encode().into());
        for block in &self.blocks {
            let parts = block
                .iter()
                .flat_map(|packet| [&packet.header, &packet.body]);
            let packets = Vec::from_iter(parts.flatten().copied());
            bytes.extend(match self.is_armored {
                true => encode_armor(SIGNATURE_LABEL, &packets).into(),
                false => packets,
            });
        }
        bytes
    }
}
