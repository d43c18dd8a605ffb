//! `frostproof history export`.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use frostproof_check::{
    HISTORY_VERSION, HistoryDirectory, HistoryHeader, ListVerifier, RegistryEntry, RegistryState,
    count_required_lists, escape_control_characters,
};
use frostproof_client::{Client, RequestFilter, RequestState};
use frostproof_protocol::{Group, Hash, Manifest, Name, RequestId};
use frostproof_provision::files::{Access, replace_file, write_json};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::connection::Connection;

/// With their hedges, these stay within a gateway's limit for one token.
const CONCURRENT_MEMBER_COUNT: usize = 8;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Collect the members' signed lists of a group's statements, for frostproof-check
    Export {
        #[arg(long)]
        group: Name,
        /// A new or empty directory
        #[arg(long, value_name = "DIRECTORY")]
        output_directory: PathBuf,
        /// The checker's 32 random bytes in hex, if that is someone else [default: random]
        #[arg(long, value_name = "HEX")]
        nonce: Option<Hash>,
        /// Keep the lists of the directory's export, and read the registry's log again, after you added a list
        #[arg(long, conflicts_with = "nonce")]
        update: bool,
        #[command(flatten)]
        connection: Connection,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let Self::Export {
            group,
            output_directory: root,
            nonce,
            update,
            connection,
        } = self;
        if update {
            return update_export(&connection.create_client()?, &group, HistoryDirectory(root))
                .await;
        }
        ensure!(
            !fs::read_dir(&root).is_ok_and(|mut entries| entries.next().is_some()),
            "--output-directory {} is not empty",
            root.display()
        );
        let (client, nonce) = (
            connection.create_client()?,
            nonce.unwrap_or_else(|| Hash(rand::random())),
        );
        let (manifest_bytes, manifest) = fetch_manifest(&client, &group).await?;
        let entry = get_group(&manifest, &group)?;
        let (manifest_path, directory) = (
            root.join("manifest-extract.json"),
            HistoryDirectory(root.clone()),
        );
        replace_file(&manifest_path, Access::Public, &manifest_bytes)?;

        // A request that is signed before the lists start is in them, and what they have is accepted
        // before they end. So the first pass finds the former, and the second the latter.
        let mut registry_file = LineFile::create(&directory.get_registry_path())?;
        let first_pass = export_requests(&client, &group, None, &mut registry_file).await?;
        let export_member = async |(member_index, name): (u8, &Name)| {
            let mut file = LineFile::create(&directory.get_list_path(name))?;
            let verifier = ListVerifier::new(entry, member_index, nonce);
            // The limit ends a list without an end.
            let export = export_list(&client, name, verifier, &mut file);
            let result =
                (timeout(connection.get_signing_timeout(), export).await).unwrap_or_else(|_| {
                    Ok(Err(
                        "its list did not end within --timeout-seconds".to_owned()
                    ))
                })?;
            file.finish()?;
            if let Err(cause) = &result {
                eprintln!("no list of {name}: {}", escape_control_characters(cause));
            }
            anyhow::Ok(result.is_ok().then(|| name.clone()))
        };
        let results = stream::iter((0..).zip(&entry.member_names)).map(&export_member);
        let results: Vec<_> = results
            .buffer_unordered(CONCURRENT_MEMBER_COUNT)
            .collect()
            .await;
        let members: Vec<_> =
            (results.into_iter().filter_map(Result::transpose)).collect::<Result<_>>()?;
        let list_count = members.len();
        export_requests(&client, &group, Some(&first_pass), &mut registry_file).await?;
        registry_file.finish()?;
        let header = HistoryHeader {
            version: HISTORY_VERSION,
            group: group.clone(),
            nonce,
            compared_members: Some(members),
        };
        write_json(&directory.get_header_path(), Access::Public, &header)?;

        print!(
            "{list_count} of {} members signed a list. To check them, run:\n  frostproof-check --manifest {manifest_path:?} --history {root:?} --group {group} --nonce {nonce}\n",
            entry.member_names.len()
        );
        let required_count = count_required_lists(entry);
        ensure!(
            list_count >= required_count,
            "a proof needs {required_count} lists; the others can be added with `frostproof audit history`"
        );
        Ok(())
    }
}

/// Every statement of the lists that are present was accepted before this pass starts.
async fn update_export(client: &Client, group: &Name, directory: HistoryDirectory) -> Result<()> {
    let mut header = directory.read_header().map_err(anyhow::Error::msg)?;
    ensure!(
        header.group == *group,
        "--output-directory has the history of group {}, expected {group}",
        header.group
    );
    let manifest = fetch_manifest(client, group).await?.1;
    let mut members = get_group(&manifest, group)?.member_names.to_vec();
    members.retain(|name| {
        fs::metadata(directory.get_list_path(name)).is_ok_and(|file| file.len() > 0)
    });
    let path = directory.get_registry_path();
    let file = File::options().append(true).open(&path);
    let mut registry_file = LineFile {
        writer: BufWriter::new(file.with_context(|| format!("cannot open {}", path.display()))?),
        path,
    };
    export_requests(client, group, Some(&None), &mut registry_file).await?;
    registry_file.finish()?;
    header.compared_members = Some(members);
    Ok(replace_file(
        &directory.get_header_path(),
        Access::Public,
        &serde_json::to_vec_pretty(&header)?,
    )?)
}

async fn fetch_manifest(client: &Client, group: &Name) -> Result<(Vec<u8>, Manifest)> {
    let bytes = client.get_group_manifest(group).await?;
    let manifest = Manifest::from_json(&bytes).context("the gateway's manifest extract")?;
    Ok((bytes.into(), manifest))
}

fn get_group<'a>(manifest: &'a Manifest, group: &Name) -> Result<&'a Arc<Group>> {
    (manifest.get_group(group)).context("the gateway's manifest extract lacks the group")
}

/// The inner error is the member's or the gateway's, and leaves the other lists usable.
async fn export_list(
    client: &Client,
    member: &Name,
    mut verifier: ListVerifier<'_>,
    file: &mut LineFile,
) -> Result<Result<(), String>> {
    while let Some(query) = verifier.get_next_query() {
        let answer = (client.get_history_page(member, &query).await)
            .unwrap_or_else(|error| Err(error.to_string()));
        match answer.and_then(|page| verifier.verify_page(&page).map(|()| page)) {
            Ok(page) => file.write_line(&page)?,
            Err(cause) => return Ok(Err(cause)),
        }
    }
    Ok(Ok(()))
}

/// Lists the group's requests, newest first, and returns the newest one's id. A second pass ends at the
/// id that the first has returned, and counts no request as signed.
async fn export_requests(
    client: &Client,
    group: &Name,
    first_pass: Option<&Option<RequestId>>,
    file: &mut LineFile,
) -> Result<Option<RequestId>> {
    let filter = RequestFilter {
        group: Some(group.clone()),
        ..RequestFilter::default()
    };
    let (mut cursor, mut newest_id) = (None, None);
    loop {
        let page = client.list_requests(&filter, cursor.as_deref()).await?;
        for lost in page.lost_items {
            // Its outcome is unknown. Without it, the check would report its statement as bypassing the registry.
            file.write_line(&RegistryEntry {
                statement_hash: (lost.statement_hash).context(
                    "the gateways have lost both files of a segment; repair it from a backup",
                )?,
                state: RegistryState::Unfinished,
            })?;
        }
        for request in page.items {
            if first_pass == Some(&Some(request.id)) {
                return Ok(newest_id);
            }
            newest_id.get_or_insert(request.id);
            let field = (request.other_fields.get("statement_hash"))
                .context("a gateway lists requests without statement_hash; upgrade all gateways")?;
            let state = match request.state {
                RequestState::Signed { .. } if first_pass.is_none() => RegistryState::Signed,
                RequestState::Refused { .. } => RegistryState::Refused,
                _ => RegistryState::Unfinished,
            };
            file.write_line(&RegistryEntry {
                statement_hash: Hash::deserialize(field)?,
                state,
            })?;
        }
        cursor = page.next_cursor;
        if cursor.is_none() {
            return Ok(newest_id);
        }
    }
}

struct LineFile {
    path: PathBuf,
    writer: BufWriter<File>,
}

impl LineFile {
    fn create(path: &Path) -> Result<Self> {
        let create = || {
            fs::create_dir_all(path.with_file_name(""))?;
            File::create_new(path)
        };
        let file = create().with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            path: path.to_owned(),
            writer: BufWriter::new(file),
        })
    }

    fn write_line(&mut self, value: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(value)?;
        writeln!(self.writer, "{line}")
            .with_context(|| format!("cannot write {}", self.path.display()))
    }

    fn finish(mut self) -> Result<()> {
        self.writer
            .flush()
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}
