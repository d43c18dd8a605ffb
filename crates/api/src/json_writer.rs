//! Writes the JSON of results. A payload's base64 goes straight into the output, since the search for
//! characters to escape would take longer than the encoding.

use std::io::{self, Write};

use base64::write::EncoderWriter;
use frostproof_protocol::json::base64_bytes::ENGINE;
use serde::{Serialize, Serializer};
use serde_json::ser::Formatter;

/// A base64 string, if [`write_json`] writes it.
pub(crate) struct Base64<T>(pub T);

impl<T: AsRef<[u8]>> Serialize for Base64<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_ref())
    }
}

struct Base64Formatter;

impl Formatter for Base64Formatter {
    fn write_byte_array<W: ?Sized + Write>(
        &mut self,
        writer: &mut W,
        bytes: &[u8],
    ) -> io::Result<()> {
        writer.write_all(b"\"")?;
        let mut encoder = EncoderWriter::new(writer, &*ENGINE);
        encoder.write_all(bytes)?;
        encoder.finish()?.write_all(b"\"")
    }
}

pub(crate) fn write_json(output: &mut Vec<u8>, value: &impl Serialize) {
    let mut serializer = serde_json::Serializer::with_formatter(output, Base64Formatter);
    (value.serialize(&mut serializer)).expect("all keys are strings");
}
