use std::{
    cell::Cell,
    ffi::OsStr,
    ops::{Deref, DerefMut},
    path::{Path, PathBuf},
    process::Command,
    sync::{Condvar, Mutex},
};

use anyhow::{Context, Result, ensure};
use frostproof_client::{SignRequest, Statement};
use frostproof_gateway::{Config, declare_lost, recover_admin_token};
use frostproof_lab::{
    directory::{NodeSettings, Placement, RECORDS_DIRECTORY_NAME, Topology, create_cluster},
    harness::{Harness, StartOptions, WAIT_TIMEOUT, wait_until},
    load::Workload,
    records::{RecordKind, read_records},
};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_frostproof-lab");

pub fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// Returns the standard output of a command that must succeed.
pub fn run_command(program: &str, arguments: &[&dyn AsRef<OsStr>]) -> Result<String> {
    let output = Command::new(program).args(arguments).output();
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let stdout = String::from_utf8(output.stdout)?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program} failed:\n{stdout}{stderr}"
    );
    Ok(stdout)
}

pub fn create_request(group: &str, payload: &str) -> SignRequest {
    let statement = Statement::Dsse {
        payload_type: "text/plain".to_owned(),
        payload: payload.to_owned().into(),
    };
    SignRequest::new(group.parse().unwrap(), statement)
}

/// Starts the three stopped gateways, whose disks were rolled back, and has them accept the loss.
pub async fn accept_rollback(harness: &mut Harness) -> Result<()> {
    harness.wipe_node("gateway-2")?;
    for name in ["gateway-0", "gateway-1"] {
        harness.restart_node(name)?;
    }
    let config = Config::load(&harness.cluster.get_node("gateway-0")?.config)?;
    let declare = async || {
        Ok(declare_lost(&config, vec!["gateway-2".to_owned()], true)
            .await
            .ok())
    };
    wait_until("gateway-0 accepts the declaration", declare).await?;
    harness.restart_node("gateway-2")?;
    recover_harness_token(harness).await
}

/// An accepted loss revokes the harness's admin token. `gateway-0` must be running.
pub async fn recover_harness_token(harness: &mut Harness) -> Result<()> {
    harness.wait_until_ready().await?;
    let config = Config::load(&harness.cluster.get_node("gateway-0")?.config)?;
    let recover_token = async || Ok(recover_admin_token(&config).await.ok());
    let token = wait_until("gateway-0 issues an admin token", recover_token).await?;
    harness.set_admin_token(token)
}

/// A cluster has 20 processes. With one test for each core, a process can wait seconds for the CPU.
const CORES_PER_CLUSTER: usize = 3;
const MIN_CLUSTER_LIMIT: usize = 2;
static CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_ENDED: Condvar = Condvar::new();

/// A temporary directory that is kept, with its logs and records, unless the test passes.
pub struct TestDirectory(TempDir);

impl TestDirectory {
    /// Blocks until the machine has room for another cluster, so a test may hold only one at a time.
    pub fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let limit = (core_count / CORES_PER_CLUSTER).max(MIN_CLUSTER_LIMIT);
        let count = CLUSTER_COUNT.lock().unwrap();
        *CLUSTER_ENDED
            .wait_while(count, |count| *count >= limit)
            .unwrap() += 1;
        Self(directory)
    }

    pub fn get_path(&self) -> PathBuf {
        self.0.path().to_owned()
    }
}

impl Drop for TestDirectory {
    fn drop(&mut self) {
        *CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_ENDED.notify_one();
        if std::thread::panicking() {
            eprintln!("the cluster's files are in {}", self.0.path().display());
            self.0.disable_cleanup(true);
        }
    }
}

/// A recording cluster in which all 15 signers are members of all 4 groups.
pub struct TestCluster {
    harness: Harness,
    _directory: TestDirectory,
}

impl Deref for TestCluster {
    type Target = Harness;

    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut Harness {
        &mut self.harness
    }
}

impl TestCluster {
    /// `behaviors` is the content of a behaviors file. They are inactive until `arm`.
    pub async fn start(behaviors: serde_json::Value) -> Self {
        Self::start_with(&Topology::default(), NodeSettings::new(), behaviors).await
    }

    pub async fn start_with(
        topology: &Topology,
        settings: NodeSettings,
        behaviors: serde_json::Value,
    ) -> Self {
        let directory = TestDirectory::create();
        // Other keys for each test, so that no node could join another test's cluster.
        let seed = rand::random();
        let cluster = create_cluster(
            &directory.get_path(),
            topology,
            seed,
            &Placement::default(),
            settings,
        );
        let options = StartOptions {
            program: Some(PROGRAM.into()),
            behaviors: serde_json::from_value(behaviors).unwrap(),
            record: true,
            ..StartOptions::default()
        };
        Self {
            harness: Harness::start(cluster.unwrap(), &options).await.unwrap(),
            _directory: directory,
        }
    }

    /// Returns the records of all nodes, each with its node's name.
    pub fn list_records<T: RecordKind>(&self) -> Vec<(String, T)> {
        let records = read_records::<T>(&self.cluster.directory.join(RECORDS_DIRECTORY_NAME));
        let nodes = records.unwrap().into_iter();
        nodes
            .flat_map(|(node, records)| {
                records
                    .into_iter()
                    .map(move |record| (node.clone(), record))
            })
            .collect()
    }

    /// Signs releases in `group` until `probe` returns a value.
    pub async fn sign_until<T>(
        &self,
        group: &str,
        condition: &str,
        mut probe: impl AsyncFnMut() -> Option<T>,
    ) -> T {
        let sign_and_probe = async || {
            self.sign_release(group, 10).await?;
            Ok(probe().await)
        };
        wait_until(condition, sign_and_probe).await.unwrap()
    }

    /// Sends load for as long as `operation` runs, and asserts that every request is signed.
    pub async fn run_under_load(&self, operation: impl Future<Output = Result<()>>) {
        let workload = Workload {
            rate: 50.0,
            duration_s: 1.0,
            resubmission_fraction: 0.2,
            timeout_s: WAIT_TIMEOUT.as_secs_f64(),
            ..Workload::default()
        };
        let is_finished = Cell::new(false);
        let send_load = async {
            while !is_finished.get() {
                let report = self.run_load(&workload).await?;
                ensure!(report.is_everything_signed(), "{report}");
            }
            Ok(())
        };
        let run_operation = async { operation.await.map(|()| is_finished.set(true)) };
        tokio::try_join!(send_load, run_operation).unwrap();
    }

    pub async fn assert_nobody_is_blamed(&self) {
        assert_eq!(self.client.list_exclusions().await.unwrap(), []);
        assert_eq!(self.client.list_equivocations().await.unwrap(), []);
    }
}
