//! The command line of `frostproof-check`.

use std::{
    ffi::OsString,
    io::{self, BufWriter, Write},
    path::PathBuf,
    process::ExitCode,
};

use clap::Parser;
use frostproof_protocol::{Hash, ManifestDocument, Name};
use frostproof_provision::{map_in_parallel, read_manifest};
use serde::Serialize;

use crate::{BundleReport, Checker, HistoryDirectory, Outcome, escape_control_characters};

const REPORT_VERSION: u32 = 1;
const MIN_BUNDLES_PER_THREAD: usize = 4;

/// Verifies frostproof evidence bundles offline, and explains what each one proves.
#[derive(Parser)]
#[command(
    name = "frostproof-check",
    version,
    after_help = "Exit status: 0 all is proven, 1 a bundle or the history is not proven, 2 unreadable or missing input or bad usage."
)]
struct Arguments {
    /// The manifest, or an extract with its enrollments
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// Print one JSON document instead of text
    #[arg(long)]
    json: bool,
    /// Bundle files
    #[arg(value_name = "BUNDLE", required_unless_present = "history")]
    bundles: Vec<PathBuf>,
    /// Check a group's history instead, from the directory of `frostproof history export`
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "bundles")]
    history: Option<PathBuf>,
    /// The nonce that you chose for that export [default: the directory's, which proves no date]
    #[arg(long, value_name = "HEX", conflicts_with = "bundles")]
    nonce: Option<Hash>,
    /// The group that you asked for [default: the directory's, which its exporter chose]
    #[arg(long, conflicts_with = "bundles")]
    group: Option<Name>,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    version: u32,
    deployment_id: &'a str,
    manifest_serial: u64,
    bundles: &'a [BundleReport],
}

/// Runs the program. The first of `arguments` is its name.
pub fn run_from(arguments: impl IntoIterator<Item = impl Into<OsString> + Clone>) -> ExitCode {
    let outcome = check_inputs(&Arguments::parse_from(arguments)).unwrap_or_else(|cause| {
        // `eprintln!` would panic if standard error is closed.
        let _ = writeln!(io::stderr(), "error: {}", escape_control_characters(&cause));
        Outcome::Unreadable
    });
    ExitCode::from(outcome.get_exit_status())
}

fn check_inputs(arguments: &Arguments) -> Result<Outcome, String> {
    let manifest = read_manifest(&arguments.manifest).map_err(|error| error.to_string())?;
    let checker = Checker::new(&manifest);
    let mut output = BufWriter::new(io::stdout().lock());
    let (outcome, result) = if let Some(directory) = &arguments.history {
        let report =
            checker.check_history(&HistoryDirectory(directory.clone()), arguments.nonce)?;
        if let Some(group) = (arguments.group.as_ref()).filter(|group| **group != report.group.name)
        {
            return Err(format!(
                "the history is that of group {}, expected {group}",
                report.group.name
            ));
        }
        let result = match arguments.json {
            true => write_document(&mut output, &report),
            false => write!(output, "{report}"),
        };
        (report.verdict, result)
    } else {
        let reports = map_in_parallel(&arguments.bundles, MIN_BUNDLES_PER_THREAD, |path| {
            checker.check_file(path)
        });
        let write_reports = if arguments.json {
            write_json
        } else {
            write_text
        };
        (
            (reports.iter()).fold(Outcome::Proven, |worst, report| worst.max(report.verdict)),
            write_reports(&mut output, manifest.get_document(), &reports),
        )
    };
    match result.and_then(|()| output.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
            Err(format!("cannot write the report: {error}"))
        }
        _ => Ok(outcome),
    }
}

fn write_document(output: &mut dyn Write, document: &impl Serialize) -> io::Result<()> {
    serde_json::to_writer_pretty(&mut *output, document)?;
    writeln!(output)
}

fn write_json(
    output: &mut dyn Write,
    manifest: &ManifestDocument,
    reports: &[BundleReport],
) -> io::Result<()> {
    let report = JsonReport {
        version: REPORT_VERSION,
        deployment_id: &manifest.deployment_id,
        manifest_serial: manifest.serial,
        bundles: reports,
    };
    write_document(output, &report)
}

fn write_text(
    output: &mut dyn Write,
    manifest: &ManifestDocument,
    reports: &[BundleReport],
) -> io::Result<()> {
    for report in reports {
        writeln!(output, "{report}")?;
    }
    let count_reports = |outcome| {
        reports
            .iter()
            .filter(|report| report.verdict == outcome)
            .count()
    };
    let proven_count = count_reports(Outcome::Proven);
    let checked_count = proven_count + count_reports(Outcome::NotProven);
    let edition = format_args!(
        "manifest serial {} of deployment {}",
        manifest.serial, manifest.deployment_id
    );
    if checked_count > 0 {
        writeln!(
            output,
            "{proven_count} of {checked_count} bundles proven against {edition}."
        )?;
    }
    match reports.len() - checked_count {
        0 => Ok(()),
        count => writeln!(
            output,
            "{count} bundle(s) could not be checked against {edition}."
        ),
    }
}
