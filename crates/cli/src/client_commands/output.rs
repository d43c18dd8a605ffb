//! Standard output of the client commands.

use std::io::Write;

use anyhow::Result;
use frostproof_check::escape_control_characters;
use serde::Serialize;
use serde_json::Value;

#[derive(clap::Args)]
pub struct OutputOptions {
    /// Print one JSON document instead of text
    #[arg(long, help_heading = None)]
    pub json: bool,
}

impl OutputOptions {
    /// Prints `value` as JSON, or else the result of `format_text`.
    pub fn print_result(
        &self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> Result<()> {
        match self.json {
            true => println!("{}", serde_json::to_string_pretty(value)?),
            false => print!("{}", format_text()),
        }
        Ok(())
    }
}

/// Writes one line to standard error, with its control characters escaped.
pub fn print_diagnostic(line: &str) {
    eprintln!("{}", escape_control_characters(line));
}

/// Aligns the columns under `headings`. Control characters in the cells are escaped.
pub fn format_table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut writer = tabwriter::TabWriter::new(Vec::new());
    for row in [headings.map(str::to_owned)].into_iter().chain(rows) {
        let line = row.map(|cell| escape_control_characters(&cell)).join("\t");
        writeln!(writer, "{line}").expect("the writer is in memory");
    }
    let bytes = writer.into_inner().expect("the writer is in memory");
    String::from_utf8_lossy(&bytes).into_owned()
}

/// Lists the scalar fields of the JSON of `value`, one in each row.
pub fn format_fields(value: &impl Serialize) -> String {
    let mut rows = Vec::new();
    collect_fields(String::new(), &serde_json::json!(value), &mut rows);
    format_table(["FIELD", "VALUE"], rows)
}

fn collect_fields(path: String, value: &Value, rows: &mut Vec<[String; 2]>) {
    match value {
        Value::Object(fields) => {
            for (name, field) in fields {
                let separator = if path.is_empty() { "" } else { "." };
                collect_fields(format!("{path}{separator}{name}"), field, rows);
            }
        }
        Value::Array(elements) if elements.iter().any(Value::is_object) => {
            for (index, element) in elements.iter().enumerate() {
                collect_fields(format!("{path}[{index}]"), element, rows);
            }
        }
        _ => rows.push([path, format_value(Some(value))]),
    }
}

pub fn format_value(value: Option<&Value>) -> String {
    match value {
        Some(Value::String(text)) => text.clone(),
        Some(Value::Array(elements)) if !elements.is_empty() => {
            let texts: Vec<_> = elements.iter().map(Some).map(format_value).collect();
            texts.join(", ")
        }
        None | Some(Value::Null | Value::Array(_)) => "-".to_owned(),
        Some(other) => other.to_string(),
    }
}

/// Formats in RFC 3339, to the second.
pub fn format_time(unix_ms: Option<u64>) -> String {
    unix_ms
        .and_then(|unix_ms| jiff::Timestamp::from_second((unix_ms / 1000) as i64).ok())
        .map_or_else(|| "-".to_owned(), |timestamp| timestamp.to_string())
}
