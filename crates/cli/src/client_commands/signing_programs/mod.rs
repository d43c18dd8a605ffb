//! The programs that git and rpm run in place of `ssh-keygen` and `gpg`.
//!
//! The calling tool owns the command line, so frostproof's own options come from the environment.

mod gpg;
mod ssh_keygen;

use std::{
    env::{self, VarError},
    ffi::OsString,
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use frostproof_protocol::{PublicKey, Signature, Statement};

use super::{
    connection::Connection, group_client::GroupClient, group_key::KeyPin,
    request_options::RequestOptions, signature_path::write_signature_file,
};

const GROUP_VARIABLE: &str = "FROSTPROOF_GROUP";
const OPTIONS_VARIABLE: &str = "FROSTPROOF_SIGN_OPTIONS";
const ENVIRONMENT_HELP: &str = "FROSTPROOF_GROUP names the group that signs. FROSTPROOF_URL and the credentials are as for \
    `frostproof sign`, and FROSTPROOF_SIGN_OPTIONS can hold its options for keys, requests and the connection.";

/// Takes the command line, whose first item is the program's name.
pub type SigningProgram = fn(Vec<OsString>) -> Result<()>;

/// Returns the signing program that has the name of `arguments[0]`.
pub fn find_signing_program(arguments: &[OsString]) -> Option<SigningProgram> {
    match Path::new(arguments.first()?).file_name()?.to_str()? {
        gpg::PROGRAM_NAME => Some(gpg::run_program),
        ssh_keygen::PROGRAM_NAME => Some(ssh_keygen::run_program),
        _ => None,
    }
}

/// The options of `frostproof sign` that do not depend on a file.
#[derive(Parser)]
#[command(name = OPTIONS_VARIABLE, no_binary_name = true)]
struct SignOptions {
    #[command(flatten)]
    request: RequestOptions,
    #[command(flatten)]
    key_pin: KeyPin,
    #[command(flatten)]
    connection: Connection,
}

struct GroupSigner {
    group_client: GroupClient,
    group_key: PublicKey,
    timeout: Duration,
}

impl GroupSigner {
    async fn from_environment() -> Result<Self> {
        let group = read_variable(GROUP_VARIABLE)?
            .with_context(|| format!("no group is given: set {GROUP_VARIABLE}"))?;
        let group = (group.parse()).map_err(|error| anyhow!("{GROUP_VARIABLE}: {error}"))?;
        let words = shlex::split(&read_variable(OPTIONS_VARIABLE)?.unwrap_or_default())
            .with_context(|| format!("{OPTIONS_VARIABLE} ends within a quotation or an escape"))?;
        let SignOptions {
            request,
            key_pin,
            connection,
        } = SignOptions::parse_from(words);
        let group_client = GroupClient::new(&group, &key_pin, &request, &connection)?;
        let timeout = connection.get_signing_timeout();
        Ok(Self {
            group_key: group_client
                .client
                .wait_for_group_key(&group, timeout)
                .await?,
            group_client,
            timeout,
        })
    }

    /// Each call makes a new request: the calling tool has no option to replace a refused one.
    async fn sign_statement(&self, statement: &Statement) -> Result<Signature> {
        let request = self.group_client.create_request(statement.clone());
        let signed = self.group_client.client.sign(&request, self.timeout);
        Ok(signed.await?.signature)
    }
}

/// An empty variable counts as unset.
fn read_variable(name: &str) -> Result<Option<String>> {
    match env::var(name) {
        Err(VarError::NotPresent) => Ok(None),
        result => Ok(Some(result.context(name.to_owned())?).filter(|value| !value.is_empty())),
    }
}

fn is_standard_stream(path: &Path) -> bool {
    path == Path::new("-")
}

fn open_input(path: &Path) -> io::Result<Box<dyn Read + Send>> {
    Ok(match is_standard_stream(path) {
        true => Box::new(io::stdin()),
        false => Box::new(File::open(path)?),
    })
}

fn write_output(path: &Path, bytes: &[u8]) -> Result<()> {
    if !is_standard_stream(path) {
        // A rename would replace a pipe, a device or a link such as /dev/stdout.
        return match fs::symlink_metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
            true => {
                fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
            }
            false => Ok(write_signature_file(path, bytes)?),
        };
    }
    let mut output = io::stdout();
    (output.write_all(bytes).and_then(|()| output.flush()))
        .context("cannot write to standard output")
}
