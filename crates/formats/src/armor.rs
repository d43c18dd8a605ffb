//! OpenPGP's text encodings: ASCII armor and the cleartext framework (RFC 9580, sections 6 and 7).

use base64::{Engine, engine::general_purpose::STANDARD};
use crc::{CRC_24_OPENPGP, Crc};
use itertools::Itertools;

use crate::StatementError;

pub(crate) const SIGNATURE_LABEL: &str = "PGP SIGNATURE";
pub(crate) const KEY_LABEL: &str = "PGP PUBLIC KEY BLOCK";
pub(crate) const CLEARTEXT_PREFIX: &str = "-----BEGIN PGP SIGNED MESSAGE-----";
/// Of the groups' signatures.
pub(crate) const HASH_NAME: &str = "SHA512";
/// Section 9.5.
const HASH_NAMES: [&str; 9] = [
    "MD5",
    "SHA1",
    "RIPEMD160",
    "SHA224",
    "SHA256",
    "SHA384",
    "SHA512",
    "SHA3-256",
    "SHA3-512",
];

/// 64 characters of base64.
const LINE_BYTES: usize = 48;
/// GnuPG truncates lines of about 20,000 bytes, and then rejects the signature.
const MAX_TEXT_LINE_BYTES: usize = 19_000;

pub(crate) fn encode_armor(label: &str, packets: &[u8]) -> String {
    let body =
        String::from_iter((packets.chunks(LINE_BYTES)).map(|line| STANDARD.encode(line) + "\n"));
    // Optional in RFC 9580, but GnuPG 2.2 needs it after a body without padding.
    let checksum = Crc::<u32>::new(&CRC_24_OPENPGP).checksum(packets);
    let checksum = STANDARD.encode(&checksum.to_be_bytes()[1..]);
    format!("-----BEGIN {label}-----\n\n{body}={checksum}\n-----END {label}-----\n")
}

/// Returns `None` unless `text` consists of armored blocks. Each may come from a file of its own.
pub(crate) fn decode_armor_blocks(label: &str, text: &str) -> Option<Vec<Vec<u8>>> {
    (text
        .trim_end()
        .split_inclusive(&format!("-----END {label}-----")))
    .map(|block| decode_armor(label, block.trim_start().trim_start_matches('\u{feff}')))
    .collect()
}

/// Returns the packets of each intact armored block of `text`, whatever surrounds it.
pub(crate) fn find_armor_blocks(label: &str, text: &str) -> Vec<Vec<u8>> {
    let first_line = format!("-----BEGIN {label}-----");
    (text.split_inclusive(&format!("-----END {label}-----")))
        .filter_map(|part| decode_armor(label, &part[part.rfind(&first_line)?..]))
        .collect()
}

fn decode_armor(label: &str, text: &str) -> Option<Vec<u8>> {
    let block = (text
        .trim()
        .strip_prefix(&format!("-----BEGIN {label}-----"))?)
    .strip_suffix(&format!("-----END {label}-----"))?;
    let lines = block.lines().skip(1).map(str::trim);
    let body = lines.skip_while(|header| !header.is_empty());
    STANDARD
        .decode(String::from_iter(
            body.filter(|line| !line.starts_with('=')),
        ))
        .ok()
}

/// As [`decode_armor`], for the signature that ends a cleartext file. Its reader could take the
/// unsigned armor headers, or lines that the decoder skips, for a part of the text.
fn decode_cleartext_signature(armor: &str) -> Option<Vec<u8>> {
    let lines = Vec::from_iter(armor.trim().lines().map(trim_line));
    let [first_line, "", body @ .., last_line] = &lines[..] else {
        return None;
    };
    let is_checksum = |line: &str| {
        (line.strip_prefix('='))
            .is_some_and(|digits| STANDARD.decode(digits).is_ok_and(|crc| crc.len() == 3))
    };
    let data = match body {
        [data @ .., line] if is_checksum(line) => data,
        _ => body,
    };
    let is_bare = *first_line == format!("-----BEGIN {SIGNATURE_LABEL}-----")
        && *last_line == format!("-----END {SIGNATURE_LABEL}-----");
    is_bare.then(|| STANDARD.decode(data.concat()).ok())?
}

pub(crate) fn validate_cleartext(payload: &[u8]) -> Result<(), StatementError> {
    let cause = match str::from_utf8(payload) {
        Err(error) => error.to_string(),
        Ok(text) if text.contains('\0') => "it contains a NUL byte".to_owned(),
        Ok(text) if text.lines().any(|line| line.len() > MAX_TEXT_LINE_BYTES) => {
            format!("a line has more than {MAX_TEXT_LINE_BYTES} bytes")
        }
        // Verifiers disagree on whether it ends a line.
        Ok(text) if text.lines().any(|line| trim_line(line).contains('\r')) => {
            "it contains a carriage return inside a line".to_owned()
        }
        Ok(_) => return Ok(()),
    };
    Err(StatementError::NotText(cause))
}

fn trim_line(line: &str) -> &str {
    line.trim_end_matches([' ', '\t', '\r'])
}

/// Returns the text as it is hashed, without trailing white space or a final line ending.
pub(crate) fn canonicalize_cleartext(payload: &[u8]) -> String {
    (String::from_utf8_lossy(payload).lines())
        .map(trim_line)
        .join("\r\n")
}

/// What precedes the armored signature in a cleartext file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Cleartext {
    pub hash_names: Vec<String>,
    /// As it is hashed.
    pub text: String,
}

impl Cleartext {
    pub fn new(payload: &[u8]) -> Self {
        Self {
            hash_names: vec![HASH_NAME.to_owned()],
            text: canonicalize_cleartext(payload),
        }
    }

    pub fn encode(&self) -> String {
        let mut text = format!(
            "{CLEARTEXT_PREFIX}\nHash: {}\n\n",
            self.hash_names.join(",")
        );
        for line in self.text.split("\r\n") {
            text.extend([if line.starts_with('-') { "- " } else { "" }, line, "\n"]);
        }
        text
    }
}

/// Also returns the signature packets. Fails for any unsigned line but a `Hash` header.
pub(crate) fn parse_cleartext(file: &str) -> Option<(Cleartext, Vec<u8>)> {
    let message = file.strip_prefix(CLEARTEXT_PREFIX)?;
    let (message, armor) = message.split_at(message.find("\n-----")?);
    let mut lines = message.split('\n');
    lines.next().filter(|rest| trim_line(rest).is_empty())?;
    let mut hash_names = Vec::new();
    while let header = trim_line(lines.next()?)
        && !header.is_empty()
    {
        for name in header.strip_prefix("Hash:")?.split(',').map(str::trim) {
            hash_names.push(HASH_NAMES.contains(&name).then(|| name.to_owned())?);
        }
    }
    let text = lines
        .map(|line| trim_line(line.strip_prefix("- ").unwrap_or(line)))
        .join("\r\n");
    let packets = decode_cleartext_signature(armor)?;
    Some((Cleartext { hash_names, text }, packets))
}
