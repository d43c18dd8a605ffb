//! The lines of `sign --from`, and the request for each.

use std::{
    borrow::Borrow,
    collections::HashSet,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    os::fd::AsFd,
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use frostproof_client::SignRequest;
use frostproof_formats::create_statement;
use frostproof_protocol::{Format, Manifest, Name, SigningKey};
use frostproof_provision::validate_group;
use serde::{Deserialize, Serialize};

use crate::client_commands::{
    input_file::{GivenDigest, InputFile},
    key_chain::KeyChain,
    request_options::RequestOptions,
};

const MAX_LINE_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
const UNSUPPORTED_PREFIXES: [(&[u8], &str); 5] = [
    (b"\xff\xfe", "is UTF-16; save it as UTF-8"),
    (b"\xfe\xff", "is UTF-16; save it as UTF-8"),
    (b"\x1f\x8b", "is compressed; pipe `gzip -dc` into --from -"),
    (
        b"\x28\xb5\x2f\xfd",
        "is compressed; pipe `zstd -dc` into --from -",
    ),
    (b"[", "is a JSON array; pipe `jq -c '.[]'` into --from -"),
];

/// Other fields are ignored, so a line of the output is a valid input.
#[derive(Default, Serialize, Deserialize)]
#[serde(expecting = "an object with the fields group, name and digest")]
pub struct Fields {
    group: Option<String>,
    name: Option<String>,
    digest: Option<String>,
}

pub struct Line {
    /// Counted from 1.
    pub number: u64,
    /// Including its terminator, and the blank lines before it.
    pub size_bytes: u64,
    pub fields: Fields,
}

pub struct ValidLine(pub Line, pub SignRequest);
pub struct InvalidLine(pub Line, pub anyhow::Error);
pub type ParsedLine = Result<ValidLine, InvalidLine>;

impl Borrow<SignRequest> for ValidLine {
    fn borrow(&self) -> &SignRequest {
        &self.1
    }
}

pub struct LineReader {
    reader: BufReader<File>,
    line_count: u64,
    buffer: Vec<u8>,
}

impl LineReader {
    /// Returns the reader, and the size of the input from `start_line` on, if it is a regular file.
    pub fn open(path: &Path, start_line: u64) -> Result<(Self, Option<u64>)> {
        let file = match path == "-" {
            true => io::stdin().as_fd().try_clone_to_owned()?.into(),
            false => File::open(path)?,
        };
        let metadata = file.metadata()?;
        let mut reader = BufReader::with_capacity(MAX_LINE_BYTES, file);
        let start = reader.fill_buf()?;
        let start = start.strip_prefix(BYTE_ORDER_MARK).unwrap_or(start);
        for (prefix, cause) in UNSUPPORTED_PREFIXES {
            ensure!(!start.starts_with(prefix), "the input {cause}");
        }
        let mut skipped_bytes = 0;
        for line_count in 0..start_line - 1 {
            match reader.skip_until(b'\n')? {
                0 => bail!("--start-line is {start_line}, but the input has {line_count} lines"),
                size_bytes => skipped_bytes += size_bytes as u64,
            }
        }
        let reader = Self {
            reader,
            line_count: start_line - 1,
            buffer: Vec::new(),
        };
        let size_bytes = metadata.len().saturating_sub(skipped_bytes);
        Ok((reader, metadata.is_file().then_some(size_bytes)))
    }

    /// Returns the next line that is not blank.
    pub fn read_line(&mut self, builder: &mut RequestBuilder) -> io::Result<Option<ParsedLine>> {
        let mut size_bytes = 0;
        let fields = loop {
            self.buffer.clear();
            let mut limited = (&mut self.reader).take(MAX_LINE_BYTES as u64);
            if limited.read_until(b'\n', &mut self.buffer)? == 0 {
                return Ok(None);
            }
            self.line_count += 1;
            size_bytes += self.buffer.len();
            if self.buffer.len() == MAX_LINE_BYTES && !self.buffer.ends_with(b"\n") {
                size_bytes += self.reader.skip_until(b'\n')?;
                break Err(anyhow::anyhow!("the line exceeds {MAX_LINE_BYTES} bytes"));
            }
            // Each of several concatenated files can start with a byte order mark.
            let text = (self.buffer.strip_prefix(BYTE_ORDER_MARK)).unwrap_or(&self.buffer);
            if !text.trim_ascii().is_empty() {
                break parse_fields(text.trim_ascii_end());
            }
        };
        let mut line = Line {
            number: self.line_count,
            size_bytes: size_bytes as u64,
            fields: Fields::default(),
        };
        let request = fields.and_then(|fields| {
            line.fields = fields;
            builder.create_request(&mut line.fields)
        });
        Ok(Some(match request {
            Ok(request) => Ok(ValidLine(line, request)),
            Err(error) => Err(InvalidLine(line, error)),
        }))
    }
}

fn parse_fields(text: &[u8]) -> Result<Fields> {
    let text = str::from_utf8(text).context("the line is not UTF-8")?;
    // Serde would also accept an array of the values.
    ensure!(text.trim_start().starts_with('{'), "expected a JSON object");
    serde_json::from_str(text).map_err(|error| {
        let message = error.to_string();
        anyhow::anyhow!(message.replace(" at line 1 column ", " at column "))
    })
}

pub struct RequestBuilder {
    pub options: RequestOptions,
    /// If set, a line may omit its group, and may not name another.
    pub group: Option<Name>,
    pub manifest: Option<Manifest>,
    pub requester_key: Option<SigningKey>,
    pub validated_groups: HashSet<Name>,
}

impl RequestBuilder {
    fn create_request(&mut self, fields: &mut Fields) -> Result<SignRequest> {
        if let Some(expected) = &self.group {
            let group = fields.group.get_or_insert_with(|| expected.to_string());
            ensure!(
                **group == **expected,
                "group is {group:?}, but --group is {expected}"
            );
        }
        let group: Name = get_field("group", &fields.group)?
            .parse()
            .context("group")?;
        let name = get_field("name", &fields.name)?;
        let digest: GivenDigest = get_field("digest", &fields.digest)?
            .parse()
            .context("digest")?;
        let mut requester = None;
        if let Some(manifest) = &self.manifest {
            let entry = (manifest.get_group(&group))
                .with_context(|| format!("the manifest has no group {group}"))?;
            if !self.validated_groups.contains(&group) {
                validate_group(entry)?;
                self.validated_groups.insert(group.clone());
            }
            requester = Some(entry.descriptor_hash).zip(self.requester_key.as_ref());
        }
        let mut content = InputFile::new(Path::new(name), Some(&digest));
        let statement = create_statement(Format::Dsse, name, "", &mut content)?;
        let mut request = self.options.create_request(group, statement, requester);
        let release = request.release.as_deref().unwrap_or_default();
        let key_chain =
            KeyChain::derive_exact(&request.statement, release, self.options.generation);
        request.idempotency_key = key_chain.format_key(0);
        Ok(request)
    }
}

fn get_field<'a>(name: &str, value: &'a Option<String>) -> Result<&'a str> {
    let value = value.as_deref().filter(|text| !text.is_empty());
    value.with_context(|| format!("{name} is missing or empty"))
}
